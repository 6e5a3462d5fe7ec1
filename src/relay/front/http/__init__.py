"""What a connection and a request must pass before any route sees them."""
