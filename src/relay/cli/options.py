"""Options that mean the same to every command that takes them."""

from pathlib import Path
from typing import Annotated

from typer import Option

Model = Annotated[Path | None, Option(help="A Hugging Face folder or GGUF file.", show_default="the toy")]
Heads = Annotated[Path | None, Option(help="Drafters from `relay distill`.", show_default="the model's")]
Speculation = Annotated[str, Option(help="adaptive, off or fixed:N.")]
Profile = Annotated[str, Option(help="Delays and costs: a name, or a TOML file.")]
Rings = Annotated[int, Option(min=1, help="Copies of the model, each across the cities.")]
Standby = Annotated[bool, Option("--standby", help="Give each stage a standby, for a faster failover.")]
ApiKeys = Annotated[Path | None, Option(help="A file with KEY or KEY TENANT on each line.")]
AllowUnauthenticated = Annotated[
    bool, Option("--allow-unauthenticated", help="Listen beyond loopback without API keys.")
]
Processes = Annotated[int | None, Option(min=1, show_default="one for each core")]
