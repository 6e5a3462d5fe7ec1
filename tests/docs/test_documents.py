"""The documents name only files, commands and options that exist."""

import re
from pathlib import Path

import pytest
import typer

from relay.cli import build_app
from relay.placement.states import POLICIES, TRANSITIONS, Seen
from tests.known_issues.benchmark import FIGURES
from tools.__main__ import app as tools

ROOT = Path(__file__).parents[2]
# The journal is left out: it tells of the code as it was.
DOCUMENTS = [
    ROOT / "README.md",
    ROOT / "CONTRIBUTING.md",
    ROOT / "experiments/README.md",
    *sorted(ROOT.glob("docs/*.md")),
]
ENTRIES = sorted(ROOT.glob("journal/*.md"))
BUGS = sorted(ROOT.glob("journal/bugs/*.md"))
UNMENDED = ("open", "partly mended")
MOST_WORDS = {"README.md": 1_100, "docs/*.md": 20_000}


def missing_files(text: str, folder: Path) -> list[str]:
    links = re.findall(r"\]\((?!http)([^)#]+)", text)
    sources = re.findall(r"`(\w+/[\w/]*\.py)`", text)
    homes = (ROOT, ROOT / "src/relay", *ROOT.glob("src/relay/*/"))
    return [link for link in links if not (folder / link).exists()] + [
        source for source in sources if not any((home / source).exists() for home in homes)
    ]


def missing_sections(text: str, page: Path) -> list[str]:
    def anchors(file: Path) -> set[str]:
        headings = re.findall(r"^#+ (.*)", file.read_text(), re.MULTILINE) if file.is_file() else []
        return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}

    links = re.findall(r"\]\((?!http)([^)#]*)#([^)]+)", text)
    return [
        f"{file}#{name}" for file, name in links if name not in anchors(page.parent / (file or page.name))
    ]


def unknown_options(text: str) -> list[str]:
    programs, unknown = {"relay": build_app(), "-m tools": tools}, []
    uses = re.findall(r"(\brelay|-m tools) ([a-z]+)\b([^`#\n]*)", text.replace("\\\n", " "))
    for program, name, arguments in uses:
        commands = typer.main.get_command(programs[program]).commands
        if name not in commands:
            unknown.append(name)
            continue
        # `relay fault` has commands of its own.
        parts = [commands[name], *getattr(commands[name], "commands", {}).values()]
        known = {flag for part in parts for each in part.params for flag in each.opts + each.secondary_opts}
        unknown += [flag for flag in re.findall(r"--[a-z-]+", arguments) if flag not in {*known, "--help"}]
    return unknown


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: str(path.relative_to(ROOT)))
def test_a_document_names_only_what_exists(document):
    text = document.read_text()

    assert missing_files(text, document.parent) == []
    assert unknown_options(text) == []


@pytest.mark.parametrize("page", [*DOCUMENTS, *ENTRIES, *BUGS], ids=lambda path: str(path.relative_to(ROOT)))
def test_every_link_leads_somewhere(page):
    text = page.read_text().replace("`", "")  # An entry may name a source file that has since gone.

    assert missing_files(text, page.parent) + missing_sections(text, page) == []


@pytest.mark.parametrize("pages", MOST_WORDS)
def test_the_manual_stays_short(pages):
    """Words are counted as `wc -w` counts them."""
    assert 0 < sum(len(page.read_text().split()) for page in ROOT.glob(pages)) <= MOST_WORDS[pages]


def test_the_architecture_shows_the_table_of_states():
    text = " ".join((ROOT / "docs/architecture.md").read_text().split())
    for state, policy in POLICIES.items():
        after = (TRANSITIONS[state].get(seen, state) for seen in Seen)
        cells = [
            state,
            *(each * (each is not state) for each in after),
            ", ".join(policy.takes),
            policy.left_by,
        ]
        assert " ".join(" ".join(f"| {cell or ''}" for cell in cells).split()) + " |" in text


def test_the_journal_lists_every_entry():
    index = (ROOT / "journal/README.md").read_text()

    assert [entry.name for entry in ENTRIES if f"]({entry.name})" not in index] == ["README.md"]


def state_of(bug: Path) -> str | None:
    found = re.search(r"^State: \**(open|partly mended|mended|a limit)", bug.read_text(), re.MULTILINE)
    return found and found[1]


def test_every_bug_is_in_the_index_and_each_open_one_in_the_known_issues():
    index = (ROOT / "journal/bugs/README.md").read_text()
    known = (ROOT / "docs/known-issues.md").read_text()
    unmended = [bug for bug in BUGS if state_of(bug) in UNMENDED]

    assert [bug.name for bug in BUGS if f"]({bug.name})" not in index] == ["README.md"]
    assert [bug.name for bug in unmended if f"](../journal/bugs/{bug.name})" not in known] == []


def test_the_index_has_each_bugs_own_state_and_just_the_open_ones_are_expected_to_fail_or_measured():
    index = (ROOT / "journal/bugs/README.md").read_text()
    rows = re.findall(r"^\| \[(\w+)\]\((.+?)\) \|.*\| \**(.+?)\** \|[^|]*\|$", index, re.MULTILINE)
    tests = "".join(path.read_text() for path in ROOT.glob("tests/*/test_*.py"))

    assert sorted((file, state) for _, file, state in rows) == [
        (bug.name, state_of(bug)) for bug in BUGS if bug.name != "README.md"
    ]
    assert {name for name, _, state in rows if state in UNMENDED} == set(
        re.findall(r'known_issue\(\s*"([A-Z]\d+)', tests)
    ) | {figure.bug for figure in FIGURES}


def test_a_bug_that_is_called_a_limit_is_among_the_limits():
    limits = (ROOT / "journal/limits.md").read_text()

    assert [
        bug.name for bug in BUGS if state_of(bug) == "a limit" and f"](bugs/{bug.name})" not in limits
    ] == []


def test_stale_names_are_noticed():
    text = "[Gone](gone.md), `ring/checks.py`, `ring/gone.py`, `relay leave` and `relay up --port 1 --gone`."

    assert missing_files(text, ROOT) == ["gone.md", "ring/gone.py"]
    assert unknown_options(text) == ["leave", "--gone"]
    assert missing_sections("[Here](#a-drafter), [gone](#gone).", ROOT / "CONTRIBUTING.md") == ["#gone"]
