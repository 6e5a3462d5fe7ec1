"""A spec is a model's files and settings, which never change. These make specs, and keep their files."""
