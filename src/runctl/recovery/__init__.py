"""Recognizes a store that is older than the cluster, and repairs it before any reconciler acts on it."""
