"""Samples of the values that 0.3.1 added to existing formats. Later releases must still read them."""

import json
import shutil
from pathlib import Path

from pydantic import RootModel

from runctl.agent.alerts import load_alerts
from runctl.agent.cache import FILE_NAME
from runctl.api_server.commands import _decode_result
from runctl.capacity.tables import RATES
from runctl.etcd.keys import DIRECTIVES, LOANS, SLOTS
from runctl.etcd.shift_tables import ALARMS, COMMANDS
from runctl.model.identifiers import Address
from runctl.model.ticks import to_ticks
from runctl.runs.tables import ALERTS, CONTROL, RUNS, build_alert_key
from tests.unit.agent.test_cache import open_cache

UNIT_DIRECTORY = Path(__file__).parents[1]


def read_sample_record(sample_name, table, key):
    values = json.loads((UNIT_DIRECTORY / "etcd/samples" / sample_name).read_bytes())
    return table.decode(json.dumps(values[key]).encode())


def test_alert_and_dump_keep_delay_ticks():
    record = read_sample_record("delayed_alert.json", ALERTS, build_alert_key("delayed", False))
    dump = read_sample_record("delayed_alert.json", CONTROL, CONTROL.build_key()).dumps[1]
    assert [item.delay_ticks for item in (record.alert, *dump.alerts, *dump.windows)] == [to_ticks(3)] * 3


def test_alert_file_keeps_delay_ticks():
    [alert] = load_alerts(UNIT_DIRECTORY / "runs/samples/agent_alerts_delayed.json")
    assert alert.delay_ticks == to_ticks(3)


def test_empty_rate_list_is_readable():
    assert read_sample_record("new_keys_empty_rates.json", RATES, RATES.build_key("readout-s1-0")) == []


def test_lost_nodes_can_name_an_archiver():
    assert read_sample_record("lost_archiver.json", DIRECTIVES, DIRECTIVES.build_key()).absent_nodes == ("archiver-s1",)


def test_agent_cache_keeps_working_address(tmp_path):
    shutil.copy(UNIT_DIRECTORY / "agent/samples/working_address.json.gz", tmp_path / FILE_NAME)
    assert open_cache(tmp_path).record.working_address == Address("127.0.0.2", 7400)


def test_log_state_keeps_forgotten_tick():
    record = read_sample_record("forgotten_tick.json", SLOTS, SLOTS.build_key(0))
    assert [(state.skipped, state.forgotten_tick) for state in record.logs.values()] == [(((40, 50),), 30)]


def test_compressed_response_is_readable():
    record = read_sample_record("compressed_response.json", COMMANDS, COMMANDS.build_key("2f" * 16))
    assert len(record.response) < 1000
    assert _decode_result(record, record.response, RootModel[dict[str, str]]).root == {"text": "x" * 70_000}


def test_loan_without_the_added_fields_is_readable():
    loan = read_sample_record("loans_0.3.0.json", LOANS, LOANS.build_key())[0]
    assert list(loan.unplaced_slots) == [6] and not loan.blocked_slots and not loan.blocked_servers


def test_run_keeps_queue_number():
    assert read_sample_record("run_from_queue.json", RUNS, RUNS.build_key(2)).queue_number == 7


def test_log_state_keeps_frontend_gaps():
    record = read_sample_record("frontend_gaps.json", SLOTS, SLOTS.build_key(1))
    assert record.logs["raw"].frontend_gaps == ((2000, 3000),)


def test_lease_reserves_epochs_only_if_it_says_so():
    record = read_sample_record("reserved_epochs.json", SLOTS, SLOTS.build_key(1))
    assert [lease.epochs for lease in record.leases] == [range(2, 3), range(7, 11)]
    assert record.list_retired_epochs() == [(0, 2), (3, 7)]


def test_alarm_keeps_problem_keys():
    alarm = read_sample_record("process_alarm.json", ALARMS, ALARMS.build_key("process_alarm/gcn"))
    assert (alarm.condition.subjects, alarm.condition.problem_keys) == (("gcn-0",), ("check the link",))
