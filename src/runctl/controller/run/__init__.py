"""The controller of all that concerns the whole cluster."""
