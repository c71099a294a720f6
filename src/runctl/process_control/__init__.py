"""Places the declared processes, and takes them through rollouts and run transitions."""
