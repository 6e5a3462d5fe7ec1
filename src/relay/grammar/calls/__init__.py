"""Tool calls and thoughts, as states around the recognizer of JSON."""
