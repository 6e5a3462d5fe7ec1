"""Cities as network namespaces, joined packet by packet, so that the kernel's own TCP and UDP meet the loss.

It needs root and iproute2. The machine's own network is never touched.
"""
