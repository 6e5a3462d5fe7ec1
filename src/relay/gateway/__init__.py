"""What the two halves of a gateway share, so that neither imports the other.

`relay.front` talks to clients, and `relay.coordinator` to the rings. They exchange the messages of
`protocol/` over a `channel`, and agree on the `errors`, the `request_limits` and the `status` document.
"""
