"""What does a cluster complete when it is offered more than it can serve?"""
