"""Monitoring: the cluster's status, its Prometheus metrics, and the routes for operators."""
