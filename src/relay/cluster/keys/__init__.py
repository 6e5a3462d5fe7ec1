"""The API keys and the tenants that they name."""
