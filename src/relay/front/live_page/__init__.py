"""The live page. It is sent as one document, so that it can ask for an API key before it needs one."""

from functools import cache
from importlib.resources import files

_SCRIPTS = ("dom", "gateway", "chart", "ring", "figures", "emulation", "timeline", "race", "chat", "tenants")


@cache
def live_page() -> str:
    def read(name: str) -> str:
        return (files(__name__) / name).read_text(encoding="utf-8")

    script = "\n".join(read(f"{name}.js") for name in (*_SCRIPTS, "main"))
    return read("index.html").replace("/* styles */", read("page.css")).replace("/* scripts */", script)
