"""What a cell's controller knows of its slots: their records, requests and reported progress."""
