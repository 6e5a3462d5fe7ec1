"""What a stage measures of itself and of its link."""
