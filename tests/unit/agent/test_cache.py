import asyncio
import errno
import gzip
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from runctl.agent.cache import FILE_NAME, AgentCache
from runctl.agent.launcher import AgentSettings
from runctl.model.formats import UnsupportedFormatError
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node.spec_codec import pack_spec
from runctl.protocol.membership import HighWaterMarks

SERVER = ServerSpec(name="s1", site="underground", rack="r1", host="127.0.0.1")
BOOTSTRAP_SPEC = ClusterSpec(name="sample", servers=(SERVER,))
APPLIED_SPEC = replace(BOOTSTRAP_SPEC, generation=3, servers=(replace(SERVER, slot_capacity=8),))
MARKS = HighWaterMarks(term=4, schedule_version=9, run_number=7, dump_number=2)


def open_cache(directory, bootstrap_spec=BOOTSTRAP_SPEC):
    return AgentCache(AgentSettings("s1", bootstrap_spec, directory, directory))


def write_cache(directory):
    cache = open_cache(directory)
    cache.set_spec(pack_spec(APPLIED_SPEC))
    cache.set_marks(MARKS)
    asyncio.run(cache.save_record())


def test_the_applied_spec_supersedes_an_edited_bootstrap_file(tmp_path):
    write_cache(tmp_path)
    cache = open_cache(tmp_path, replace(BOOTSTRAP_SPEC, replica_count=3))
    assert (cache.spec, cache.record.marks) == (APPLIED_SPEC, MARKS)


def test_a_bootstrap_file_with_a_new_address_is_used_and_the_marks_are_kept(tmp_path):
    write_cache(tmp_path)
    moved_spec = replace(BOOTSTRAP_SPEC, servers=(replace(SERVER, host="127.0.0.2"),))
    cache = open_cache(tmp_path, moved_spec)
    assert (cache.spec, cache.record.marks) == (moved_spec, MARKS)


def test_no_damaged_byte_yields_wrong_marks(tmp_path):
    write_cache(tmp_path)
    content = (tmp_path / FILE_NAME).read_bytes()
    for offset in range(len(content)):
        (tmp_path / FILE_NAME).write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        assert open_cache(tmp_path).record.marks in (MARKS, HighWaterMarks())


def test_the_version_1_sample_opens(tmp_path):
    shutil.copy(Path(__file__).parent / "samples" / "version_1.json.gz", tmp_path / FILE_NAME)
    cache = open_cache(tmp_path)
    assert (cache.spec.servers[0].slot_capacity, cache.record.generation, cache.record.marks) == (8, 3, MARKS)


def test_a_newer_format_is_refused(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(gzip.compress(b'{"format_version": 2}'))
    with pytest.raises(UnsupportedFormatError, match=r"format_version=2.*upgrade runctl"):
        open_cache(tmp_path)


def test_read_error_counts_as_damage_and_does_not_end_the_agent(tmp_path, monkeypatch):
    write_cache(tmp_path)
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    assert open_cache(tmp_path).spec == BOOTSTRAP_SPEC
