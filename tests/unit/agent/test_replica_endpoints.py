"""An update of a replica's API endpoints on a slow disk, while the replica is launched again."""

import json
import threading
from types import SimpleNamespace

from runctl.agent import replica_endpoints
from runctl.agent.launcher import CLIENT_CONFIG_FILE, prepare_working_directory
from runctl.node.files import write_file_atomically


def test_update_keeps_the_token_of_a_launch_during_its_write(tmp_path, monkeypatch):
    path, settings = tmp_path / CLIENT_CONFIG_FILE, SimpleNamespace(get_working_directory=lambda _: tmp_path)
    path.write_text('{"endpoints": ["old"], "token": "old"}')
    launch = SimpleNamespace(identity=SimpleNamespace(name="dqm-0"), client_config=b'{"token": "new"}')
    launcher = threading.Thread(target=prepare_working_directory, args=(settings, launch))

    def write_slowly(*arguments):
        launcher.start()
        launcher.join(0.5)
        write_file_atomically(*arguments)

    monkeypatch.setattr(replica_endpoints, "write_file_atomically", write_slowly)
    replica_endpoints._update_files([path], ["new"])
    launcher.join()
    assert json.loads(path.read_text())["token"] == "new"
