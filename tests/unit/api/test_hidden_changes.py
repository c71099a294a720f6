"""Edits that Python's `==` or a comparison by name would miss."""

import pytest

from runctl.api.errors import CommandRefusedError
from runctl.model.control import ProcessTarget, RunConfiguration
from tests.support.api_server import CONFIG_TEXT


def test_parameter_that_changes_only_its_json_type_is_a_change(api):
    def set_parameter(value):
        return api.apply_edit(lambda config: config.update(run_types=[{"name": "physics", "parameters": {"a": value}}]))

    set_parameter(0)
    assert set_parameter(False).changes == ["run type physics: parameters {a: 0} -> {a: false}"]
    number, boolean, same = (
        ProcessTarget(configuration=RunConfiguration("physics", {"a": value})) for value in (0, False, 0)
    )
    assert same == number != boolean


def test_order_that_selects_a_default_is_a_change(api):
    def declare_entries(config):
        config["partitions"] = [{"name": "a", "modules": ["m1"]}, {"name": "b", "modules": ["m2"]}]
        config["run_types"] = [{"name": "cosmics"}, {"name": "pulser"}]
        config["processes"][0]["follows_run_state"] = True

    api.apply_edit(declare_entries)
    assert api.apply_edit(lambda config: config["partitions"].reverse()).changes == [
        "process dqm: follows partition a -> b"
    ]
    assert api.apply_edit(lambda config: config["run_types"].reverse()).changes == [
        "default run type cosmics -> pulser"
    ]


def test_lock_protects_the_text_of_the_configuration(api):
    api.create_user("day-shift", "operator").acquire_lock()
    assert api.client.apply_config(CONFIG_TEXT).changes == []
    with pytest.raises(CommandRefusedError, match="day-shift has held"):
        api.client.apply_config(f"{CONFIG_TEXT}# A comment.\n")
    assert api.client.get_config().text == CONFIG_TEXT
