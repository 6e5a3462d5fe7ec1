"""A front's routes for operators, and its own metrics."""
