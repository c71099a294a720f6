"""What API servers tell the webhooks: dumps and outages, since neither can wait for a controller."""
