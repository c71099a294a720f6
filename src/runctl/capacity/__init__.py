"""Whether the hardware could save a dump: what a dump requires, what was measured, and the margin between them."""
