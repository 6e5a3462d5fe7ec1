"""The models that a front has loaded, which come and go while it serves."""
