"""Properties that the benchmarks, the cluster tests and the seeded simulation share. Nothing here does I/O.

Times are given as ticks of the generators' clock, which no fault affects.
"""
