"""Takes servers and disks out of service without a loss."""
