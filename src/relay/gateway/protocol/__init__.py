"""What a front and a coordinator say to each other. No I/O."""
