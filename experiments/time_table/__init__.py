"""Where the time goes when a ring on one machine is under load."""
