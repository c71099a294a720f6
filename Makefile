PYTHON ?= python3
VENV := .venv
CORE_COUNT := $(shell nproc)
# The workers take turns on the cores, of which each test gets its own (tests/support/cores.py).
# Each worker imports and collects all the tests, so more than 16 gain nothing on short ones.
UNIT_WORKERS ?= $(shell echo $$(($(CORE_COUNT) < 16 ? $(CORE_COUNT) : 16)))
CLUSTER_WORKERS ?= $(shell echo $$(($(CORE_COUNT) < 4 ? 1 : $(CORE_COUNT) / 4)))
PYTEST := $(VENV)/bin/pytest --dist loadgroup --no-loadscope-reorder --durations 10
QUICK_TESTS := tests/cluster/test_failover.py tests/unit tests/fuzz tests/simulation/test_failover.py
# These saturate the disk, so they need the whole machine.
LOAD_TESTS := tests/lab/test_loaded_rack_loss.py

.PHONY: install demo demo-lowest test test-simulation test-extended test-lab test-load test-all lint

# A new release of a dependency must not change a commit's result. docs/testing.md says how to update the constraints.
$(VENV)/installed: pyproject.toml .ci/constraints.txt
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --constraint .ci/constraints.txt --editable '.[dev]'
	touch $@

install: $(VENV)/installed
	@$(VENV)/bin/python -m compileall -q src
	@$(VENV)/bin/python -c 'from runctl.etcd_supervisor.binary import resolve_etcd_binary; print("etcd:", resolve_etcd_binary())'

demo: install
	$(VENV)/bin/runctl demo

# Runs the demo with the lowest version of each dependency that pyproject.toml allows.
demo-lowest: $(VENV)/installed
	$(VENV)/bin/uv venv --quiet --clear --python $(VENV)/bin/python $(VENV)/lowest
	$(VENV)/bin/uv pip install --quiet --compile-bytecode --python $(VENV)/lowest --resolution lowest-direct --editable .
	$(VENV)/lowest/bin/runctl demo

test: install
	$(PYTEST) --numprocesses $(UNIT_WORKERS) $(QUICK_TESTS)

test-simulation: install
	$(PYTEST) --numprocesses $(CORE_COUNT) --ignore=tests/simulation/test_failover.py tests/simulation

test-extended: install
	$(PYTEST) --numprocesses $(CLUSTER_WORKERS) $(addprefix --ignore=,$(QUICK_TESTS) tests/simulation tests/lab)

test-lab: install
	$(PYTEST) --ignore=$(LOAD_TESTS) tests/lab

test-load: install
	$(PYTEST) $(LOAD_TESTS)

test-all: test
	$(MAKE) test-simulation
	$(MAKE) test-extended
	$(MAKE) test-lab
	$(MAKE) test-load

lint: $(VENV)/installed
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy
	$(VENV)/bin/lint-imports
