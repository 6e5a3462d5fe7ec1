"""What `relay plan` works out, with no cluster and no weights: what fits, and how fast it would run."""
