"""The conditions of a cell's slots, clocks and capacity."""
