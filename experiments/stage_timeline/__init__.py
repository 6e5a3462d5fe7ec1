"""Shows when each stage of a ring was computing, and what it was waiting for when it was not."""
