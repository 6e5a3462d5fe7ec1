"""Real coding agents, unmodified, make a tool call through a four-city ring, run it and get the next turn.

    npm install --prefix AGENTS @openai/codex opencode-ai @qwen-code/qwen-code @anthropic-ai/claude-code
    python -m experiments.coding_agents --bin AGENTS/node_modules/.bin --model gemma-3-270m.gguf

The models that fit here cannot choose a tool, and a command of their choosing should not be run. So a proxy
steers them with the API's own fields: it narrows the agent's shell tool to one command and forces the first
call with `tool_choice`, and it holds every other reply to one sentence. It changes nothing of any reply.
With `--picture`, Codex and Claude Code open a picture with their own tool instead, and are then asked again.
"""

import asyncio
import json
import os
import shutil
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import aiohttp
import typer
from aiohttp import web

from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options

COMMAND, ITS_OUTPUT = "expr 123456 + 654321", "777777"
TASK = "Add 123456 and 654321 in the shell."
PROFILE = "harbourline,layer_step_ms=0,layer_row_us={}"
TEMPLATE = "{% for m in messages %}# {{ m.role }}:\n{{ m.content }}\n{% endfor %}# assistant:\n"
LIMIT_S = 3600
PICTURE = Path(__file__).parents[1] / "docs" / "live-page.png"
LOOK, LATER = f"What is in {PICTURE.name}?", "Never mind. Say hello."


class Agent(NamedTuple):
    arguments: list[str]
    tool: str
    call: dict[str, object]
    environment: dict[str, str]  # These two are its set-up, as in docs/api.md.
    files: dict[str, str]
    result: str = ITS_OUTPUT  # What shows that a request has the call's result.
    later: tuple[str, ...] = ()  # The arguments for one more turn of the same session.


AGENTS = {
    "codex": Agent(
        ["exec", "--skip-git-repo-check", "--sandbox=danger-full-access", TASK],
        "exec_command",
        {"cmd": COMMAND},
        {},
        {
            ".codex/config.toml": 'model = "coder"\nmodel_provider = "relay"\nmodel_context_window = 32768\n'
            '[model_providers.relay]\nname = "Relay"\nbase_url = "URL/v1"\n'
        },
    ),
    "opencode": Agent(
        ["run", TASK],
        "bash",
        {"command": COMMAND, "description": "Add"},
        {},
        {
            "opencode.json": '{"model": "relay/coder", "provider": {"relay": {'
            '"npm": "@ai-sdk/openai-compatible", "options": {"baseURL": "URL/v1"}, "models": {"coder": {}}}}}'
        },
    ),
    "qwen": Agent(
        ["--yolo", "--prompt", TASK],
        "run_shell_command",
        {"command": COMMAND, "is_background": False},
        {"OPENAI_BASE_URL": "URL/v1", "OPENAI_API_KEY": "unused", "OPENAI_MODEL": "coder"},
        {},
    ),
    "claude": Agent(
        ["--print", TASK, "--allowedTools", "Bash(expr:*)"],
        "Bash",
        {"command": COMMAND},
        {
            "ANTHROPIC_BASE_URL": "URL",
            "ANTHROPIC_API_KEY": "unused",
            "ANTHROPIC_MODEL": "coder",
            **{f"ANTHROPIC_DEFAULT_{size}_MODEL": "coder" for size in ("HAIKU", "SONNET", "OPUS")},
            "CLAUDE_CODE_MAX_CONTEXT_TOKENS": "65536",
            "CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC": "1",
        },
        {},
    ),
}
WITH_A_PICTURE = {
    "codex": AGENTS["codex"]._replace(
        arguments=["exec", "--skip-git-repo-check", LOOK],
        tool="view_image",
        call={"path": PICTURE.name},
        result='"input_image"',
        later=("exec", "--skip-git-repo-check", "resume", "--last", LATER),
    ),
    "claude": AGENTS["claude"]._replace(
        arguments=["--print", LOOK, "--allowedTools", "Read"],
        tool="Read",
        call={"file_path": PICTURE.name},
        result='"media_type"',
        later=("--continue", "--print", LATER),
    ),
}


class Turn(NamedTuple):
    path: str
    status: int
    has_result: bool
    seconds: float
    characters: int
    ignored: str


def steer(body: dict[str, Any], path: str, agent: Agent, *, forces: bool) -> None:
    fixed = {name: {"const": value} for name, value in agent.call.items()}
    schema = {"type": "object", "properties": fixed, "required": [*fixed]}
    functions = [tool.get("function", tool) for tool in body.get("tools", ())]
    shell = next((function for function in functions if function.get("name") == agent.tool), None)
    if shell:
        shell["input_schema" if "messages" in path else "parameters"] = schema
    if shell and forces:
        body["steer"] = True
        body["tool_choice"] = {
            "/v1/chat/completions": {"type": "function", "function": {"name": agent.tool}},
            "/v1/responses": {"type": "function", "name": agent.tool},
            "/v1/messages": {"type": "tool", "name": agent.tool},
        }[path]
    else:
        body["tool_choice"] = {"type": "none"} if "messages" in path else "none"
        body["structured_outputs"] = {"regex": r"[A-Z][a-z0-9 ]{3,60}\."}


async def run_agent(program: Path, agent: Agent, gateway: str) -> bool:
    turns: list[Turn] = []

    async def relay(request: web.Request) -> web.StreamResponse:
        content, began_s = await request.text(), time.monotonic()
        body, has_result = json.loads(content), agent.result in content
        if not request.path.endswith("count_tokens"):
            steer(body, request.path, agent, forces=not has_result)
        async with http.post(gateway + request.path_qs, json=body) as reply:
            response = web.StreamResponse(status=reply.status, headers={"Content-Type": reply.content_type})
            await response.prepare(request)
            async for part in reply.content.iter_any():
                await response.write(part)
        took_s = round(time.monotonic() - began_s, 1)
        turns.append(
            Turn(
                request.path,
                reply.status,
                has_result,
                took_s,
                len(content),
                reply.headers.get("X-Relay-Ignored", ""),
            )
        )
        return response

    app = web.Application(client_max_size=2**24)
    app.router.add_post("/{path:.*}", relay)
    runner = web.AppRunner(app)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=LIMIT_S)) as http:
        ended = await asyncio.to_thread(launch, program, agent, f"http://127.0.0.1:{runner.addresses[0][1]}")
    await runner.cleanup()
    passed = (
        ended.returncode == 0 and all(t.status == 200 for t in turns) and any(t.has_result for t in turns)
    )
    print(
        f"{program.name}: {'passed' if passed else 'FAILED'}",
        *turns,
        ended.stdout[-800:],
        sep="\n  ",
        flush=True,
    )
    return passed


def launch(program: Path, agent: Agent, url: str) -> subprocess.CompletedProcess[str]:
    """In a new home of its own, which is also its project."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        for name, text in agent.files.items():
            Path(home, name).parent.mkdir(exist_ok=True)
            Path(home, name).write_text(text.replace("URL/", f"{url}/"))
        own = {name: value.replace("URL", url) for name, value in agent.environment.items()}
        shutil.copy(PICTURE, home)
        run = partial(
            subprocess.run,
            cwd=home,
            env={"HOME": home, "PWD": home, "PATH": os.environ["PATH"], **own},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=LIMIT_S,
        )
        ended = run([program, *agent.arguments])
        return run([program, *agent.later]) if agent.later and ended.returncode == 0 else ended


def main(
    programs: Annotated[Path, typer.Option("--bin", help="The folder that has the agents' commands.")],
    model: Annotated[Path, typer.Option(help="It needs a context of 32,000 tokens.")],
    agent: Annotated[list[str] | None, typer.Option(help="May be repeated.", show_default="all")] = None,
    layer_row_us: Annotated[int, typer.Option(help="A modelled cost, to make first tokens slow.")] = 0,
    picture: Annotated[bool, typer.Option(help="Open a picture, in place of the shell.")] = False,
) -> None:
    agents = WITH_A_PICTURE if picture else AGENTS
    with tempfile.NamedTemporaryFile("w") as template:  # A base model has none of its own.
        template.write(TEMPLATE)
        template.flush()
        names = {"served_model_name": "coder", "chat_template": Path(template.name)}
        options = Options(profile=PROFILE.format(layer_row_us), model=model, spares=0, threads=1, **names)
        with local_cluster(options) as cluster:
            runs = (
                run_agent(programs.absolute() / name, agents[name], cluster.url) for name in agent or agents
            )
            passed = [asyncio.run(run) for run in runs]
    raise typer.Exit(not all(passed))


if __name__ == "__main__":
    typer.run(main)
