# A lost packet costs no round trip

On TCP, a ring kept a seventh of its speed at 0.1% packet loss. Links now carry their frames in UDP datagrams with
Reed-Solomon parity, sealed under keys from the mutual-TLS connection, which remains as the fallback.
`python -m experiments.transports.hop` compares the transports that were tried.
