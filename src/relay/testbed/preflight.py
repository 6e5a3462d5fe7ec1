"""What `relay up` checks before it starts anything, so that a mistake costs one line and no waiting."""

import socket

from relay.errors import UserError
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.testbed.options import Options


def open_model(options: Options) -> Checkpoint:
    try:
        return open_checkpoint(options.model)
    except CheckpointError as error:
        raise UserError(f"{error}; check --model") from None


def check_port(host: str, port: int) -> None:
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        reason = (error.strerror or str(error)).partition(" (")[0]
        raise UserError(
            f"cannot listen on {host}:{port} ({reason}); choose another --port or --host"
        ) from None
