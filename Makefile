# Needs only Python 3.11 and make. Everything is installed into .venv, and only when it has changed.

PYTHON ?= $(shell python3.11 -c '' 2>/dev/null && echo python3.11 || echo python3)
VENV := .venv
BIN := $(VENV)/bin
PIP := $(BIN)/python -m pip --disable-pip-version-check install --quiet --no-compile
# pip would compile on one core. Like pip, pass over the files that are meant for another version of Python.
BYTECODE := { $(BIN)/python -m compileall -qq -j0 $(VENV)/lib 2>/dev/null || true; }
# The order of a set of strings must not decide whether a test passes. See tests/conftest.py.
PYTEST := PYTHONHASHSEED=0 $(BIN)/pytest --numprocesses=auto --dist=loadgroup
# ARGS may select no test of one kind, for which pytest exits 5.
OR_NONE = $(if $(ARGS),|| [ $$? = 5 ])
KERNELS := $(shell grep -rlE --include='*.py' 'numba|kernels\.jit' src/relay)
PROPERTY_TESTS = $(shell grep -rl --include='test_*.py' '^from hypothesis' tests)

# Many container images set it. Each of the tests' thousands of processes would then compile Relay's source again.
unexport PYTHONDONTWRITEBYTECODE

# $(call slowly,WHAT,COMMAND): no wait is silent. A terminal gets one line that counts, and a log a line a second.
slowly = @echo "$(1)"; end='\n'; [ -t 1 ] && end='\r'; \
	(s=0; while sleep 1 && kill -0 $$$$ 2>/dev/null; do printf "  %d s$$end" $$((s += 1)); done) & ticker=$$!; \
	$(2); status=$$?; kill $$ticker; exit $$status

.PHONY: help setup setup-tests run test test-long test-clusters test-untimed test-fresh test-wheel lint format wheel plots clean

setup: $(VENV)/.compiled  ## Install what serving needs, and compile the kernels.

setup-tests: setup $(VENV)/.tools  ## Install what the tests and linters need too.

run: setup  ## Start the four cities, show a completion and keep serving. ARGS go to `relay up`.
	exec $(BIN)/relay up --demo $(ARGS)

test: setup-tests  ## Run the quick tests. ARGS go to pytest.
	$(PYTEST) -m "not long" $(ARGS)

test-long: setup-tests  ## Run all the others, as the next two do in turn.
	$(MAKE) test-clusters
	$(MAKE) test-untimed

test-clusters: setup-tests  ## Run the long tests of real processes, which need the cores to themselves.
	$(PYTEST) -m "long and not untimed" $(ARGS) $(OR_NONE)

test-untimed: setup-tests  ## Run the long tests that no delay can fail: the simulator's, kernels' and fuzzing.
	$(PYTEST) -m "long and untimed" $(ARGS) $(OR_NONE)

test-fresh: setup-tests  ## Run the property tests on new examples. The others always use the same ones.
	$(PYTEST) --hypothesis-profile=fresh $(PROPERTY_TESTS) $(ARGS)

lint: $(VENV)/.tools  ## Format, style, types and the direction of imports.
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: $(VENV)/.tools  ## Mend what the linters can by themselves.
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

wheel: $(VENV)/.installed  ## Build the wheel, in build/.
	rm -f build/relay_wan-*.whl
	$(BIN)/python -m pip --disable-pip-version-check wheel --quiet --no-deps --wheel-dir build .

test-wheel: wheel  ## Install the wheel with no pins, in each Python that is here, and serve from it.
	$(BIN)/python tests/installed_wheel.py build/relay_wan-*.whl

plots: setup-tests  ## Measure and redraw docs/plots. ARGS go to `python -m experiments.failures`.
	$(BIN)/python -m experiments.failures $(ARGS)

clean:  ## Remove what was installed, and the local clusters' state.
	rm -rf $(VENV) .relay

help:  ## List these.
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-13s%s\n", $$1, $$2 }' Makefile

$(VENV)/.created:
	@$(PYTHON) -c 'import sys; sys.exit("Relay needs Python 3.11: try make PYTHON=python3.11" if sys.version_info < (3, 11) else 0)'
	$(call slowly,Making $(VENV),$(PYTHON) -m venv $(VENV))
	@touch $@

$(VENV)/.installed: $(VENV)/.created requirements.txt pyproject.toml
	$(call slowly,Installing what serving needs,$(PIP) --requirement requirements.txt && $(PIP) --no-deps --editable . && $(BYTECODE))
	@touch $@

$(VENV)/.tools: $(VENV)/.installed requirements-test.txt
	$(call slowly,Installing what the tests need,$(PIP) --requirement requirements-test.txt && $(BYTECODE))
	@touch $@

$(VENV)/.compiled: $(VENV)/.installed $(KERNELS)
	$(call slowly,Compiling the kernels for this processor,$(BIN)/python -c 'from relay.worker.warm import warm; warm()')
	@touch $@
