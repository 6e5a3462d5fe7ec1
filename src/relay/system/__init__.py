"""Files, child processes, logs and the terminal: what every program needs of its machine."""
