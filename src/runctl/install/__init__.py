"""Installation on real servers: per-server bundles and the checks of `doctor`."""
