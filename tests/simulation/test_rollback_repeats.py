"""What a repeated request ID without a history position finds after a recovery."""

import pytest

from runctl.etcd.shift_tables import COMMANDS, LOGBOOK, CommandRecord, LogbookRecord
from tests.simulation import test_rollback_results
from tests.simulation.test_rollback_detection import restart_controllers
from tests.simulation.test_rollback_results import build_result_puts, run_rollback
from tests.simulation.test_store_rollback import roll_back_store

SUCCESS = CommandRecord("applied", "{}")
RESULT_KEY = COMMANDS.build_key("id1")


@pytest.mark.xfail(
    reason="only the memory of the run controllers has the results",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the request ID looks new"),
)
def test_request_id_is_known_although_the_controllers_have_restarted(monkeypatch, tmp_path):
    def roll_back_and_restart(cluster, oracle, snapshot):
        roll_back_store(cluster, oracle, snapshot)
        restart_controllers(cluster)

    monkeypatch.setattr(test_rollback_results, "roll_back_store", roll_back_and_restart)
    records = run_rollback(monkeypatch, tmp_path, {}, [build_result_puts(1, SUCCESS)], [COMMANDS])
    assert RESULT_KEY in records, "the request ID looks new"


@pytest.mark.xfail(
    reason="a recovery writes back every result, but not every effect",
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="^the success has no effect"),
)
def test_success_is_restored_only_with_its_effect(monkeypatch, tmp_path):
    note_key, note = LOGBOOK.build_key(1, "id1"), LogbookRecord(time=1.0, author="admin", text="text", run_number=None)
    puts = build_result_puts(1, SUCCESS) | {note_key: LOGBOOK.encode(note)}
    records = run_rollback(monkeypatch, tmp_path, {}, [puts], [COMMANDS, LOGBOOK])
    assert records[RESULT_KEY] != SUCCESS or note_key in records, "the success has no effect"
