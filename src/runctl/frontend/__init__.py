"""The client of the front-end protocol, the checks of its replies, and the cluster clock."""
