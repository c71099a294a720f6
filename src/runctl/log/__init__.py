"""A slot's logs: writers save extents without consensus, and the controller fences and commits them afterwards."""
