# A shared prefix is read once a step

**Streams that hold the same pages of a segment put their queries through the same tiles.** No bit changes.
