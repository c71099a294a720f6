"""Values that pass a field's type, but that the cluster cannot use."""

import json

import pytest

from runctl.protocol.archive import ReadArchivedBlocks
from runctl.transport.errors import RefusedError
from tests.support.archive import FRAGMENT_TICKS
from tests.unit.api.test_export_pages import ScriptedArchive

SURROGATE = "\ud800"


def test_notice_with_a_blank_id_starts_a_dump(api):
    response = api.create_http_client(api.expert_token).post(
        "/api/v1/alerts/notice", json={"id": " ", "alert_type": "initial"}
    )
    assert (response.status_code, response.json().get("number")) == (200, 1)


def test_lone_surrogate_is_bad_input(api):
    http = api.create_http_client(api.expert_token)
    for path, body in [
        ("/alerts", {"equivalent_ids": [SURROGATE], "trigger_age_s": 100}),
        ("/files/release", {"names": [SURROGATE], "reason": "r"}),
        ("/locks/acquire", {"expected_holder": SURROGATE}),
        ("/partitions/configure", {"parameters": {"key": [{"key": SURROGATE}]}}),
        ("/queue/clear", {"queue_digest": SURROGATE}),
        ("/runs/start", {"parameters": {SURROGATE: 1}}),
        ("/tokens/revoke", {"name": SURROGATE}),
    ]:
        response = http.post(f"/api/v1{path}", content=json.dumps(body), headers={"Content-Type": "application/json"})
        assert response.status_code == 400 and next(iter(body)) in response.json()["message"], (path, response.text)


@pytest.mark.parametrize(("start_tick", "expected_status"), [(FRAGMENT_TICKS + 1, 400), (2 * FRAGMENT_TICKS, 503)])
def test_only_a_start_tick_inside_a_fragment_is_bad_input(api, start_tick, expected_status):
    archive = ScriptedArchive(api.router)

    def read_blocks(connection, request):
        if request.range.start_tick == start_tick:
            raise RefusedError("no intact fragment starts at this tick")
        return archive._read_blocks(connection, request)

    api.router.add(ReadArchivedBlocks, read_blocks)
    response = api.create_http_client(api.expert_token).get(f"/api/v1/slots/0/log?stream=raw&start_tick={start_tick}")
    assert response.status_code == expected_status, response.text
