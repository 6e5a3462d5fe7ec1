"""What does a small sibling gain a trained model? See journal/sibling-drafter.md."""
