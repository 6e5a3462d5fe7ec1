"""`python -m tools chaos`: faults under load, judged only by what clients and the status route can see."""
