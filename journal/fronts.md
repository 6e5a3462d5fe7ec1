# Fronts and cores

**A gateway is cut in two. A front holds each client's socket, job and tokens, and starts the stream again on any core, so a stock client
survives the loss of a gateway.** [Fronts](../docs/fronts.md) says how it behaves.
