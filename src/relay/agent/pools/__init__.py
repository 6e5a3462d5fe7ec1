"""Keeps this machine's nodes in their pools, and carries changes of pools forward."""
