"""A `client` for etcd's JSON gateway: the few calls that Relay makes, and a mirror of a prefix."""
