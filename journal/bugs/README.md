# Bugs

One file for each bug: how it showed, what caused it, how it was mended, which test shows it, and what the fix cost.
