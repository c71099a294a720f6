"""What every reconciler of a controller uses: its term's store, the work queue, and the view of daemons and cells."""
