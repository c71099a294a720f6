"""The health of the whole cluster, and its history."""
