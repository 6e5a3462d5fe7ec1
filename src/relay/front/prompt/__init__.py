"""From messages and tools to a prompt's tokens, by way of the model's chat template."""
