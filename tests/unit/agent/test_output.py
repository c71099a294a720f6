import pytest

from runctl.agent import output
from runctl.agent.output import append_output, read_output


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(output, "MAX_FILE_BYTES", 100)
    monkeypatch.setattr(output, "MAX_PAGE_BYTES", 64)
    return tmp_path / "logs" / "process.log"


def append_lines(path, numbers):
    lines = [f"línea {number}\n".encode() for number in numbers]
    for line in lines:
        append_output(path, line)
    return b"".join(lines)


def test_a_follower_reads_every_line_once_across_rotations(path):
    written, received, cursor = b"", "", read_output(path, None, 10).cursor
    for start in range(0, 300, 15):
        written += append_lines(path, range(start, start + 15))
        while (page := read_output(path, cursor, 0)).data:
            received, cursor = received + page.data.decode(), page.cursor
        cursor = page.cursor
    assert received == written.decode()
    assert len(list(path.parent.iterdir())) <= output.BACKUP_COUNT + 1


def test_the_last_lines_span_a_rotation(path):
    for number in range(40):
        append_lines(path, [number])
        expected = "".join(f"línea {index}\n" for index in range(max(0, number - 2), number + 1))
        assert read_output(path, None, 3).data.decode() == expected
    assert read_output(path, None, 0).data == b""


@pytest.mark.parametrize("write_size", [1, 7, 101])
def test_no_page_splits_a_character(path, write_size):
    expected_text = 40 * "aé€𝄞"
    data, received, cursor = expected_text.encode(), "", "0:0"
    for offset in range(0, len(data), write_size):
        append_output(path, data[offset : offset + write_size])
        while (page := read_output(path, cursor, 0)).data:
            received, cursor = received + page.data.decode(errors="replace"), page.cursor
        assert received.endswith(read_output(path, None, 1).data.decode(errors="replace"))
    assert received == expected_text
