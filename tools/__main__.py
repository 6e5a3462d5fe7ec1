"""`python -m tools`."""

import typer

from relay.cli import main
from tools.attacks.command import attack
from tools.chaos.command import chaos
from tools.scale.command import scale
from tools.simulator.command import simulate

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command()(simulate)
app.command()(chaos)
app.command()(attack)
app.add_typer(scale, name="scale")

if __name__ == "__main__":
    main(app, "python -m tools")
