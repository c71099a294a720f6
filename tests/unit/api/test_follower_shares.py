"""Followers whose slots differ from those of the API server's configuration."""

from unittest.mock import AsyncMock

import pytest

from runctl.api.schemas.base import API_PREFIX, TRY_NEXT_HEADER
from runctl.api_server.routes import following
from runctl.archive.following import SavedBatch


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize(("slot", "is_redirected"), [(1, False), (99, True)])
def test_follower_of_a_slot_that_the_server_lacks_tries_the_next_server(api, monkeypatch, is_live, slot, is_redirected):
    for name in ("_read_saved_blocks", "_read_live_blocks"):
        monkeypatch.setattr(following, name, AsyncMock(return_value=SavedBatch([], False)))
    body = {"unread": {0: [[0, 10]], slot: [[0, 10]]}, "live": is_live}
    response = api.create_http_client(api.expert_token).post(f"{API_PREFIX}/follow", json=body).raise_for_status()
    assert (TRY_NEXT_HEADER in response.headers) is is_redirected
