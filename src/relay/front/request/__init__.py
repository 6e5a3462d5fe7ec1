"""From a checked body to a `ParsedRequest`, with a job for each prompt, and its admission."""
