"""A cell's reconcilers of capture: who saves each slot, what its logs hold, and where their copies are."""
