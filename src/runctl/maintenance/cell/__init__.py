"""What a cell would have left without some of its servers."""
