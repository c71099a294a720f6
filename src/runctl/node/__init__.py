"""What every daemon shares: its identity, and its link to the controllers."""
