"""Benchmarks on simulated clusters. Each trial boots its own cluster and ends with an audit."""
