import json

from runctl.cli.output import format_value
from runctl.model.formatting import format_count


def test_a_mapping_is_formatted_as_one_line_of_json():
    parameters = {"source": "µ\n\x1b\u202e", "is_enabled": True, "channels": [0, 1]}
    text = format_value(parameters)
    assert json.loads(text) == parameters
    assert text.isprintable()
    assert format_value({}) == "-"


def test_only_a_count_of_one_has_a_singular_noun():
    assert [format_count(count, "file") for count in (0, 1, 1200)] == ["0 files", "1 file", "1,200 files"]
