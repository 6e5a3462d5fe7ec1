"""The APIs that clients speak. Each has a body, a `prepare` that makes an `Order` of it, and a `Reply`."""
