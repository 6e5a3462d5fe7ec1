"""Whether this machine allows network namespaces."""

import os
import shutil
import subprocess


def has_namespaces() -> bool:
    tools = all(map(shutil.which, ("ip", "unshare"))) and os.access("/dev/net/tun", os.W_OK)
    return tools and os.geteuid() == 0 and subprocess.run(["unshare", "-mn", "true"]).returncode == 0
