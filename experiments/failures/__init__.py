"""Three known failures of speculation, each before and after. See docs/speculation-limits.md."""
