"""Lets two nodes talk if any path joins them: one that only the other can dial, or one through a third node.

Start at `switch`. Every node keeps idle *trunks* to the same few workers (`trunks`), and forwards between
its trunks. A link that is stuck or slow probes every *way* to its peer and moves to a better one (`choice`,
`steering`). A link that cannot be dialled is opened by a *call*, a TLS handshake through a trunk (`calls`).
The keys are always those of the link's two ends, so a forwarder can drop what it carries, and no more.
"""
