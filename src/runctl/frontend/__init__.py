"""The client of the front-end protocol, and the detector clock."""
