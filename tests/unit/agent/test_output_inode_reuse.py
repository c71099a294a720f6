"""A cursor whose file has been rotated away, and whose inode a newer file has."""

import pytest

from runctl.agent import output
from runctl.agent.output import append_output, list_rotated_paths, read_output


@pytest.mark.xfail(
    reason="a cursor identifies its file only by the inode number",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^retained lines are skipped"),
)
def test_cursor_of_a_deleted_file_continues_at_the_oldest_retained_line(tmp_path, monkeypatch):
    monkeypatch.setattr(output, "MAX_FILE_BYTES", 100)
    path, link_path = tmp_path / "process.log", tmp_path / "link"
    append_output(path, b"first\n")
    cursor = read_output(path, None, 1).cursor
    # The hard link keeps the inode, so its reuse does not depend on the file system.
    link_path.hardlink_to(path)
    for index in range(output.BACKUP_COUNT + 1):
        append_output(path, 20 * f"file {index}\n".encode())
    link_path.write_bytes(b"")
    link_path.rename(path)
    append_output(path, b"newest line\n")
    expected = b"".join(rotated_path.read_bytes() for rotated_path in list_rotated_paths(path))
    assert read_output(path, cursor, 0).data == expected, "retained lines are skipped"
