"""Which API keys a core takes, and where it learns of them."""
