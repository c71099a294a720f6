from pathlib import Path

import pytest

from runctl.api_server.token_registry import compute_token_digest, read_cached_tokens
from runctl.model.formats import UnsupportedFormatError
from runctl.node.files import write_json_file


def test_version_1_sample_opens():
    tokens = read_cached_tokens(Path(__file__).with_name("samples") / "tokens_v1.json").tokens
    record = tokens[compute_token_digest("sample")]
    assert (record.name, record.role, record.revoked_by) == ("snews", "alert", "admin")


def test_newer_format_is_refused(tmp_path):
    (tmp_path / "tokens.json").write_text('{"format_version": 4, "tokens": []}')
    with pytest.raises(UnsupportedFormatError, match=r"format_version=4.*upgrade runctl"):
        read_cached_tokens(tmp_path / "tokens.json")


def test_sample_with_forgotten_tokens_opens():
    cache = read_cached_tokens(Path(__file__).with_name("samples") / "tokens_v3.json")
    assert cache.forgotten_digests == {compute_token_digest("sample")}


def test_damaged_file_is_refused(tmp_path):
    path = tmp_path / "tokens.json"
    write_json_file(path, (Path(__file__).with_name("samples") / "tokens_v1.json").read_bytes())
    assert compute_token_digest("sample") in read_cached_tokens(path).tokens
    path.write_bytes(path.read_bytes().replace(b"snews", b"snewr"))
    with pytest.raises(ValueError, match="fails its checksum"):
        read_cached_tokens(path)
