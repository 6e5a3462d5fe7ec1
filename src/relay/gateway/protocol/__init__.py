"""What a front and a core say to each other. No I/O."""
