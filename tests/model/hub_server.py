"""As much of the Hugging Face Hub as its library needs to fetch a model, on loopback."""

import hashlib
import json
import re
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

from relay.model.checkpoint import TOY

REPOSITORY = "someone/m"
WEIGHTS = {name: (TOY / name).read_bytes() for name in ("config.json", "model.safetensors", "tokenizer.json")}
UNREAD = dict.fromkeys(("vocab.json", "onnx/config.json", "added_tokens.json", "chat_template.json"), b"{}")


def with_template(template: str) -> dict[str, bytes]:
    settings = json.dumps({"chat_template": template, "added_tokens_decoder": {}})
    return WEIGHTS | {"tokenizer_config.json": settings.encode()}


class Hub(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.refs: dict[str, str] = {}
        self.commits: dict[str, dict[str, bytes]] = {}
        self.downloads: list[str] = []
        self.withheld: str | None = None  # A file that it refuses.
        self.is_down = self.is_gated = False

    def publish(self, files: dict[str, bytes], ref: str = "main") -> str:
        commit = self.refs[ref] = hashlib.sha1(str(len(self.commits)).encode()).hexdigest()
        self.commits[commit] = files
        return commit


class _Handler(BaseHTTPRequestHandler):
    server: Hub

    def do_GET(self) -> None:
        hub, path = self.server, urlsplit(self.path).path
        if hub.is_down:
            return None  # It hangs up.
        found = re.fullmatch(rf"(?:/api/models)?/{REPOSITORY}(?:/(\w+)/([^/]+)/?(.*))?", path)
        if not found:
            return self._reply(404, b"", {"X-Error-Code": "RepoNotFound"})
        route, revision, name = (unquote(each or "") for each in found.groups())
        if (commit := hub.refs.get(revision or "main", revision)) not in hub.commits:
            return self._reply(404, b"", {"X-Error-Code": "RevisionNotFound"})
        files = hub.commits[commit]
        if route == "resolve":
            return self._file(commit, name, files.get(name))
        tree = [{"type": "file", "path": n, "size": len(c), "oid": _oid(c)} for n, c in files.items()]
        about = {"id": REPOSITORY, "sha": commit, "siblings": [{"rfilename": name} for name in files]}
        return self._reply(200, json.dumps(tree if route == "tree" else about).encode(), {})

    do_HEAD = do_GET

    def _file(self, commit: str, name: str, content: bytes | None) -> None:
        if self.server.is_gated or name == self.server.withheld:
            return self._reply(401, b"", {"X-Error-Code": "GatedRepo"})
        if content is None:
            return self._reply(404, b"", {"X-Error-Code": "EntryNotFound", "X-Repo-Commit": commit})
        self.server.downloads += [name] if self.command == "GET" else []
        return self._reply(200, content, {"X-Repo-Commit": commit, "ETag": f'"{_oid(content)}"'})

    def _reply(self, status: int, body: bytes, headers: dict[str, str]) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    def log_message(self, *_: object) -> None:
        pass


def _oid(content: bytes) -> str:
    return hashlib.sha1(b"blob %d\0%b" % (len(content), content)).hexdigest()
