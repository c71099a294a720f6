"""Racing clients, and a checker that their history has one order that explains every reply."""
