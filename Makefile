PYTHON ?= python3
VENV := .venv
CORE_COUNT := $(shell nproc)
# Each worker imports and collects all the tests, so more than 16 gain nothing.
UNIT_WORKERS ?= $(shell echo $$(($(CORE_COUNT) < 16 ? $(CORE_COUNT) : 16)))
# A simulated cluster needs three to four cores in a dump or a benchmark.
TEST_WORKERS ?= $(shell echo $$(($(CORE_COUNT) < 4 ? 1 : $(CORE_COUNT) * 2 / 7)))
# A cluster of two cells needs about six cores in a dump.
CELL_WORKERS ?= $(shell echo $$(($(CORE_COUNT) < 10 ? 1 : $(CORE_COUNT) / 10)))
PYTEST := $(VENV)/bin/pytest --dist loadgroup --durations 10
UNIT_TESTS := tests/unit tests/fuzz tests/simulation/test_failover.py
FAILOVER_TESTS := tests/cluster/test_failover.py
CELL_TESTS := tests/cluster/cells
# These run on virtual time, and need one core each.
SIMULATION_TESTS := tests/simulation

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
	$(PYTEST) --numprocesses $(UNIT_WORKERS) $(UNIT_TESTS)
	$(PYTEST) --numprocesses $(TEST_WORKERS) $(FAILOVER_TESTS)

test-extended: install
	$(PYTEST) --numprocesses $(TEST_WORKERS) $(addprefix --ignore=,$(UNIT_TESTS) $(FAILOVER_TESTS) $(CELL_TESTS) $(SIMULATION_TESTS) tests/lab)
	$(PYTEST) --numprocesses $(CORE_COUNT) --ignore=tests/simulation/test_failover.py $(SIMULATION_TESTS)
	$(PYTEST) --numprocesses $(CELL_WORKERS) $(CELL_TESTS)

# Each of these tests needs the whole of a large machine.
test-lab: install
	$(PYTEST) tests/lab

test-all: test
	$(MAKE) test-extended
	$(MAKE) test-lab

lint: $(VENV)/installed
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy
	$(VENV)/bin/lint-imports
