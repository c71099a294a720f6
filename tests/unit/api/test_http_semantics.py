"""What generic HTTP clients rely on: HEAD, preconditions, and bodies with any content type."""

import hashlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from runctl.api_server.preconditions import evaluate_preconditions
from runctl.api_server.routes import downloads
from runctl.model.archive import ArchiveFile
from runctl.model.identifiers import Stream
from runctl.protocol.archive import FileLocation, FileLocationList, GetArchiveFiles

CONTENT = bytes(range(100))
DIGEST = hashlib.sha256(CONTENT).hexdigest()
ETAG = f'"{DIGEST}"'
FILE_PATH = "/api/v1/files/m1.hdf5/content"
DATE = "Thu, 31 Jan 2030 08:00:00 GMT"


@pytest.fixture
def read_offsets(api, monkeypatch):
    """Serve CONTENT in parts of 10 bytes, and record the offset of each read."""
    offsets = []

    async def read_part(_context, _copies, _name, start, end):
        offsets.append(start)
        return CONTENT[start : min(end, start + 10)]

    file = ArchiveFile(
        name="m1.hdf5", stream=Stream.RAW, ranges=(), start_tick=0, stop_tick=1, size_bytes=100, sha256=DIGEST
    )
    api.router.add(GetArchiveFiles, lambda *_: FileLocationList([FileLocation(file, [])]))
    monkeypatch.setattr(downloads, "READ_BYTES", 10)
    monkeypatch.setattr(downloads, "_read_any_copy", read_part)
    return offsets


@pytest.fixture
def http_client(api):
    return api.create_http_client(api.expert_token)


def test_download_evaluates_preconditions(http_client, read_offsets):
    resume = {"Range": "bytes=90-"}
    for headers, expected_status, expected_content in [
        (resume | {"If-Range": ETAG}, 206, CONTENT[90:]),
        (resume | {"If-Range": '"other"'}, 200, CONTENT),
        (resume | {"If-Range": f"W/{ETAG}"}, 200, CONTENT),
        (resume | {"If-Range": DATE}, 200, CONTENT),
        ({"Range": "bytes=500-", "If-Range": '"other"'}, 200, CONTENT),
        (resume | {"If-Match": f'"other", {ETAG}'}, 206, CONTENT[90:]),
        ([("If-Match", '"other"'), ("If-Match", ETAG)], 200, CONTENT),
        ({"If-Match": "*"}, 200, CONTENT),
        (resume | {"If-Match": '"other"'}, 412, None),
        ({"If-Match": f"W/{ETAG}"}, 412, None),
        ({"If-Match": '"other"', "If-None-Match": ETAG}, 412, None),
        (resume | {"If-None-Match": f"W/{ETAG}"}, 304, b""),
        ({"If-None-Match": "*"}, 304, b""),
        ({"If-None-Match": '"other"', "If-Modified-Since": DATE}, 200, CONTENT),
    ]:
        response = http_client.get(FILE_PATH, headers=headers)
        assert response.status_code == expected_status, headers
        if expected_content is None:
            assert "If-Match" in response.json()["message"]
        else:
            assert (response.content, response.headers["ETag"]) == (expected_content, ETAG), headers


@given(st.lists(st.text("ab, W/*", max_size=4)), st.text("ab, W/*", max_size=4))
def test_if_match_holds_exactly_if_its_list_has_the_etag(values, value):
    header = ", ".join(f'"{listed}"' for listed in values)
    assert (evaluate_preconditions({"if-match": header}, f'"{value}"') is None) == (value in values)


@pytest.mark.parametrize("path", [FILE_PATH, "/api/v1/runs", "/api/v1/runs/9", "/"])
def test_head_has_the_status_and_headers_of_get(http_client, read_offsets, path):
    head_response = http_client.head(path)
    assert read_offsets in ([], [0])
    get_response = http_client.get(path)
    assert (head_response.status_code, head_response.content) == (get_response.status_code, b"")
    for name in ("Content-Length", "Content-Type", "ETag"):
        assert head_response.headers.get(name) == get_response.headers.get(name)


@pytest.mark.parametrize("content_type", ["application/x-www-form-urlencoded", "text/plain", None])
def test_json_body_is_accepted_with_any_content_type(api, http_client, content_type):
    headers = {"Content-Type": content_type} if content_type else {}
    for path, content in [("alerts", b'{"id": "burst"}'), ("logbook", b'{"text": "note"}')]:
        assert http_client.post(f"/api/v1/{path}", content=content, headers=headers).is_success
    assert [alert.id for alert in api.client.get_dump(1).alerts] == ["burst"]
    assert "JSON" in http_client.post("/api/v1/alerts", content=b"id=burst", headers=headers).json()["message"]
