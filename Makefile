PYTHON ?= python3
VENV := .venv
# A simulated cluster and its audit need about three cores, and timers need slack.
TEST_WORKERS ?= $(shell n=$$(($$(nproc) / 4)); echo $$((n > 0 ? n : 1)))
CORE_TESTS := tests/unit tests/fuzz tests/simulation/test_failover.py tests/cluster/test_failover.py

.PHONY: install demo demo-lowest test test-extended test-lab test-all lint

$(VENV)/installed: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --editable '.[dev]'
	touch $@

install: $(VENV)/installed
	@$(VENV)/bin/python -m compileall -q src
	@$(VENV)/bin/python -c 'from runctl.etcd.binary import resolve_etcd_binary; print("etcd:", resolve_etcd_binary())'

demo: install
	$(VENV)/bin/runctl demo

# Runs the demo with the lowest version of each dependency that pyproject.toml allows.
demo-lowest: $(VENV)/installed
	$(VENV)/bin/uv venv --quiet --clear --python $(VENV)/bin/python $(VENV)/lowest
	$(VENV)/bin/uv pip install --quiet --compile-bytecode --python $(VENV)/lowest --resolution lowest-direct --editable .
	$(VENV)/lowest/bin/runctl demo

test: install
	$(VENV)/bin/pytest --numprocesses $(TEST_WORKERS) $(CORE_TESTS)

test-extended: install
	$(VENV)/bin/pytest --numprocesses $(TEST_WORKERS) $(addprefix --ignore=,$(CORE_TESTS) tests/lab)

# Each of these tests needs the whole of a large machine.
test-lab: install
	$(VENV)/bin/pytest tests/lab

test-all: test
	$(MAKE) test-extended
	$(MAKE) test-lab

lint: $(VENV)/installed
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy
	$(VENV)/bin/lint-imports
