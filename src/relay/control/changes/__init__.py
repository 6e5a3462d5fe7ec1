"""How a cluster gets from the pools that it has to those that its catalog asks for. No I/O."""
