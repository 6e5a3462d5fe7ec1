"""A gateway's member of etcd, and the way through it for the other nodes."""
