# Tool calls

A grammar watches a call and never drives its name, and the parser takes what can be read in only one way.
