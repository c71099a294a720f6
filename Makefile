PYTHON ?= python3
VENV := .venv
# A simulated cluster and its audit need about three cores, and timers need slack.
TEST_WORKERS ?= $(shell n=$$(($$(nproc) / 4)); echo $$((n > 0 ? n : 1)))

.PHONY: install demo test lint

$(VENV)/installed: pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --editable '.[dev]'
	touch $@

install: $(VENV)/installed
	@$(VENV)/bin/python -m compileall -q src
	@$(VENV)/bin/python -c 'from runctl.etcd.binary import resolve_etcd_binary; print("etcd:", resolve_etcd_binary())'

demo: install
	$(VENV)/bin/runctl demo

# Each test in tests/lab needs the whole machine.
test: install
	$(VENV)/bin/pytest --numprocesses $(TEST_WORKERS) --ignore tests/lab
	$(VENV)/bin/pytest tests/lab

lint: $(VENV)/installed
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy
	$(VENV)/bin/lint-imports
