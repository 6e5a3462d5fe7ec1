# A busy ring is not a broken one
