"""What a front and a core say to each other, and the front's side of it as a state machine. No I/O."""
