"""`python -m relay` is the `relay` command."""

import sys

if __name__ == "__main__":
    if not sys.flags.safe_path:
        del sys.path[0]  # The current folder, which may be a model's, with Python files of its own.

    try:
        from relay.cli import main

        main()
    except KeyboardInterrupt:  # An agent may stop a node that is still importing.
        sys.exit(130)
