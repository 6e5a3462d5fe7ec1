"""What the flags of `relay serve` ask of a cluster."""
