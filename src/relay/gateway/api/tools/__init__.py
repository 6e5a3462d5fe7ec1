"""Tool calls and reasoning: how a model writes them (`syntax`), reading them back as they stream (`parser`),
and making a model write them (`grammars`)."""
