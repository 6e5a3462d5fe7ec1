"""What the scheduler shares out, and who waits for it: a step's rows, and the KV cache's pages."""
