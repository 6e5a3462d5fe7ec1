"""A view inside the cluster: its status, its metrics and the live page."""
