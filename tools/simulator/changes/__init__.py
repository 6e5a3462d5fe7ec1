"""Changes of model in virtual time, among random faults."""
