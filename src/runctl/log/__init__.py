"""The fenced, replicated log of one slot: writer, recovery and reader."""
