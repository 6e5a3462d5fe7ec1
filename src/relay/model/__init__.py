"""What a model is: checkpoints, architectures and tokenizers. There is no arithmetic here."""
