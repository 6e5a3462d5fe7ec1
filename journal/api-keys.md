# API keys change only by command

Keys are made and revoked by `relay keys`, only their digests are kept, and both the issued and the revoked only grow. They lie beside the roster in 256 shards,
so a change costs one shard on each disk and each link. `--api-keys FILE` is a read-only list for its own gateway. [The manual](../docs/keys.md) has the commands.
