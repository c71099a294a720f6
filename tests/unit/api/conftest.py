import json
from typing import NamedTuple

import pytest

from runctl.cli.main import main
from tests.support.api_server import CONFIG_TEXT, ApiHarness
from tests.support.memory_store import MemoryStore


class CommandResult(NamedTuple):
    exit_code: int
    stdout: str
    stderr: str

    def parse_json(self):
        assert self.exit_code == 0, self.stderr
        return json.loads(self.stdout)


@pytest.fixture
def api(tmp_path):
    harness = ApiHarness(tmp_path, MemoryStore())
    try:
        harness.client.apply_config(CONFIG_TEXT)
        yield harness
    finally:
        harness.close()


@pytest.fixture
def run_command(api, capsys, monkeypatch):
    monkeypatch.setenv("RUNCTL_CONFIG", str(api.client_config_path))
    monkeypatch.delenv("RUNCTL_TRACEBACK", raising=False)

    def run_main(*arguments):
        with pytest.raises(SystemExit) as exit_info:
            main([str(argument) for argument in arguments])
        return CommandResult(exit_info.value.code, *capsys.readouterr())

    return run_main
