"""Three known failures of speculation, each before and after. See journal/three-failures.md."""
