"""Which API keys a coordinator takes, and where it learns of them."""
