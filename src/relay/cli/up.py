"""`relay up`: a whole cluster on this machine, in the foreground."""

from typing import Annotated

from typer import Option

from relay.cli.common.groups import with_groups
from relay.system.terminal import open_terminal
from relay.testbed.cluster.options import Options


@with_groups
def up(
    options: Options,
    # Shows a newcomer what speculation gives. There is no gain to measure, and no journal entry. Off because
    # it sends requests that nobody asked for. Turn it on for a first look, as `make run` does.
    demo: Annotated[bool, Option("--demo", help="Show a completion with speculation off and on.")] = False,
) -> None:
    """Run a whole cluster on this machine, with emulated links between its cities."""
    with open_terminal() as terminal:
        terminal.wait("Starting")
        from relay.agent.readiness import ABOUT_CONTEXT
        from relay.testbed.cluster import probes
        from relay.testbed.cluster.demo import show
        from relay.testbed.cluster.supervisor import supervise

        with supervise(options, terminal) as cluster:
            terminal.say(f"Healthy. Logs are in {cluster.logs}")
            terminal.say(ABOUT_CONTEXT.format(probes.context(cluster.urls[0])))
            status = probes.status(cluster.urls[0])
            for line in status.about_drafters() if status else ():
                terminal.say(line)
            if demo:
                show(terminal.console, cluster.urls[0], cluster.options.api_keys)
            urls = " and ".join(cluster.urls)
            terminal.say(f"Serving at {urls} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it.")
            cluster.watch(terminal)
