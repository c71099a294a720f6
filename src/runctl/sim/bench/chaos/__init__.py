"""The chaos benchmark: random, overlapping faults and operator commands within what the design tolerates."""
