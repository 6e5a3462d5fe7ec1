"""Which transport should carry a ring's batches? See journal/lossy-links.md. All of these need root."""
