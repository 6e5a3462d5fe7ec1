"""What a model is: checkpoints, architectures and tokenizers."""
