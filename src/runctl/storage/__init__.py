"""The storage node: log files, fencing and copying."""
