"""The status and the metrics of a coordinator's pools."""
