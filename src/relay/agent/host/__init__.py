"""This machine: its state folder, its addresses, its child processes and its terminal."""
