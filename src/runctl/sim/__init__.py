"""The simulated lab: front-ends, local cluster, faults, audit and benchmarks."""
