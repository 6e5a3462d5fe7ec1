"""What the machines of a cluster tell each other, to join it and stay in it. `relay.agent` acts on it."""
