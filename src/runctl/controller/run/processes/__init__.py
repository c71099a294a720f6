"""Places the declared processes, and takes them through run transitions."""
