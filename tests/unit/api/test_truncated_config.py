"""A configuration file that is cut at the end of a line."""

import contextlib

import pytest

from runctl.api.errors import BadInputError
from tests.support.api_server import CONFIG_TEXT


@pytest.mark.xfail(
    reason="a prefix that keeps the hardware counts as an edit, unless the applied file has an end marker",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the truncated file is applied"),
)
@pytest.mark.parametrize("first_missing_line", ["    replicas: 12", "processes:"])
def test_prefix_of_the_applied_file_is_refused(api, first_missing_line):
    with contextlib.suppress(BadInputError):
        api.client.apply_config(CONFIG_TEXT[: CONFIG_TEXT.index(first_missing_line)])
    assert api.client.get_config().text == CONFIG_TEXT, "the truncated file is applied"
