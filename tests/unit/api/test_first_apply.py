"""The first `apply` of an installation, when the store has no spec to compare the file with."""

import re
from contextlib import closing

import pytest

from runctl.api.errors import CommandRefusedError
from tests.support.api_server import CONFIG_TEXT, ApiHarness
from tests.support.memory_store import MemoryStore


@pytest.mark.xfail(
    reason="the file is compared only with the stored spec, and not with that of the API server's bundle",
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="^DID NOT RAISE .*CommandRefusedError"),
)
def test_first_apply_refuses_the_file_of_another_cluster(tmp_path):
    other_text = re.sub(r"\bs(\d)", r"other\1", CONFIG_TEXT.replace("name: test", "name: other"))
    with (
        closing(ApiHarness(tmp_path, MemoryStore())) as api,
        pytest.raises(CommandRefusedError, match="this is cluster 'test'"),
    ):
        api.client.apply_config(other_text)
