"""The options that journal/cells.md compares."""
