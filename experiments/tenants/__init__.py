"""What weights, limits and usage do, and what they cost. See journal/tenants.md and journal/usage.md."""
