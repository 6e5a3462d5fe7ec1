"""The APIs that clients speak. Each has a `Body`, a function that parses it, and a `Reply`.

The function returns a `ParsedRequest`. `relay.front.routes` lists the three for each route.
"""
