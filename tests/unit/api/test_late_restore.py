"""A restore into a new installation in which the epochs on the storage disks have already started a recovery."""

import pytest
from msgspec.structs import replace

from runctl.etcd.keys import SPEC
from runctl.etcd.shift_tables import CONFIGS, RECOVERED_CONFIG_CHANGE, ConfigRecord
from runctl.model.control import ControlRecord
from runctl.runs.tables import CONTROL
from tests.support.waiting import wait_until
from tests.unit.api.test_store_backup import erase_store, put_values, read_table


def build_recovery_puts(bundle_spec):
    """Return what the run controller stores if no daemon remembers a spec or a control record."""
    record = ConfigRecord(generation=1, time=1.0, operator="controller-s1", changes=[RECOVERED_CONFIG_CHANGE])
    return {
        SPEC.prefix: SPEC.encode(replace(bundle_spec, generation=1)),
        CONFIGS.build_key(1): CONFIGS.encode(record),
        CONTROL.prefix: CONTROL.encode(ControlRecord(schedule_version=1)),
    }


@pytest.mark.parametrize(
    "is_recovered",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="a recovery's records count as an operator's; see journal/bugs/late-restore-drops-settings.md",
                strict=True,
                raises=pytest.RaisesExc(AssertionError, match="^the restore has dropped the settings"),
            ),
        ),
    ],
)
def test_restore_before_the_first_command_keeps_the_configuration_exclusions_and_mutes(api, tmp_path, is_recovered):
    def read_settings():
        [spec], [control] = read_table(api, SPEC), read_table(api, CONTROL)
        return spec.dump.duration_s, [exclusion.slots for exclusion in control.exclusions], list(control.muted_sources)

    api.apply_edit(lambda config: config.update(dump={"duration_s": 30}))
    api.client.create_token("feed", "alert")
    wait_until(lambda: api.client.get_clock().present_tick)
    api.client.exclude_slots([5], "noisy")
    api.client.mute_source("feed", "faulty")
    expected = read_settings()
    assert expected == (30, [{5}], ["feed"])
    api.client.back_up_store(tmp_path / "backup")
    api.stop_server(api.endpoint)
    erase_store(api)
    if is_recovered:
        put_values(api, build_recovery_puts(api.spec))
    api.create_client(endpoints=[api.start_server("new")]).restore_store(tmp_path / "backup")
    assert read_settings() == expected, "the restore has dropped the settings"
