"""The status and the metrics of a core's pools."""
