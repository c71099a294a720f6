"""Identifiers, ticks, specifications and records. No I/O."""
