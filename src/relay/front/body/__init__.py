"""What a request's body may say, and all that can be checked of it without knowing the model."""
