"""Who is in which ring, and which ring serves a request."""
