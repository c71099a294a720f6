"""Each known way to lose data, or to hide a loss, is put into the real code, and a test must catch it."""

import inspect
import textwrap

import pytest

from runctl.controller.alerts import AlertRecorder
from runctl.controller.runs import SaveTracker
from runctl.controller.slots.chains import ChainService
from runctl.controller.slots.leases import LeaseReconciler
from runctl.log import chain, recovery
from runctl.log.slot_log import SlotLog
from runctl.log.writer import SegmentWriter
from runctl.model.outcomes import OutcomeTracker
from runctl.runs import dumps, transitions
from runctl.storage.admission import Batch
from runctl.storage.group_commit import GroupCommitter
from runctl.storage.log_files import LogFiles
from runctl.storage.service import StorageService
from tests.simulation import faults, test_races
from tests.simulation.scenario import run_script, run_seed
from tests.simulation.store import RemoteStore
from tests.support.memory_disk import MemoryDisk
from tests.unit.storage import test_fencing

MAX_SEED_COUNT = 400


def compile_mutant(function, original, replacement):
    source = textwrap.dedent(inspect.getsource(function))
    assert original in source, f"{function.__qualname__} no longer contains {original!r}"
    namespace = {}
    exec(source.replace(original, replacement), function.__globals__, namespace)
    return namespace[function.__name__].__code__


# Each entry has the edits, a trigger, and a pattern for the expected violation. The trigger is a list of random faults,
# or a script if fewer than one seed in ten would expose the edits. Without a trigger, the entry names a storage test.
MUTATIONS = {
    "health_ignores_outcomes": (
        [(OutcomeTracker.assess_slots, "if slot in slots}", "if False}")],
        [faults.lose_owner_and_replicas, faults.lose_store_quorum],
        "P5: health was",
    ),
    "run_starts_in_a_degraded_partition": (
        [(transitions.describe_degradation, "if causes else", "if False else")],
        [faults.cut_frontend_links],
        "P5: a run started",
    ),
    "second_alert_does_not_extend_the_dump": (
        [(dumps._extend_dump, "windows = list(dump.windows)", "return dump")],
        [faults.kill_owner],
        "P6: alert",
    ),
    "alert_that_only_agents_hold_is_never_recorded": (
        [(AlertRecorder._handle_report, "if alert not in self._dump_numbers", "if False")],
        [faults.lose_store_quorum],
        "P6: alert",
    ),
    "recovery_does_not_fence": (
        [(Batch.admit_fences, "in entries:", "in []:")],
        [faults.cut_owner_from_one_role, faults.delay_packets],
        "P[12]:",
    ),
    "append_lands_after_the_fence": (
        [
            (
                StorageService._build_fence_reply,
                "await admitted.wait()",
                "synced = asyncio.sleep(0, AppendResult.SYNCED)",
            )
        ],
        [faults.slow_down_all_disks, faults.cut_owner_from_one_role],
        "P[12]:",
    ),
    "restarted_replica_proves_the_end": (
        [(recovery._fence_replica, "boot_id == replica.boot_id", "True")],
        [faults.roll_back_disk],
        "P[124]:",
    ),
    "fence_is_answered_before_its_sync": (
        [(StorageService._build_fence_reply, "await synced", "AppendResult.SYNCED")],
        None,
        "test_fence_is_answered_only_after_its_own_sync",
    ),
    "node_forgets_its_fence": (
        [(Batch.admit_append, "entry.boot_id != boot_id", "False")],
        None,
        "test_rolled_back_node_refuses_its_old_boot_id_and_denies_nothing",
    ),
    "damage_is_read_as_absence": (
        [(recovery._fence_replica, "answer.end_tick >= result.end_tick", "True")],
        [faults.corrupt_tail_and_kill_owner],
        "P[124]:",
    ),
    "recovery_waits_for_every_replica": (
        [(recovery.decide_segment_end, "answer.is_authoritative", "False")],
        [faults.lose_rack_power],
        "P5:",
    ),
    "log_is_truncated_to_the_high_watermark": (
        [(SlotLog._succeed_earlier_owner, "queue_essential(end.tail)", "[]")],
        [faults.kill_owner],
        "P[124]:",
    ),
    "acknowledgement_precedes_the_sync": (
        [(MemoryDisk.append_durably, "await self.sync_file(name)", "asyncio.create_task(self.sync_file(name))")],
        [faults.lose_server_power],
        "S2:",
    ),
    # Linux reports a write error only once, so a second sync succeeds without the data.
    "failed_sync_is_retried": (
        [(GroupCommitter._commit_writes, "self.mark_disk_failed(error)", "return results")],
        None,
        "test_failed_sync_is_never_retried",
    ),
    "page_cache_is_trusted_after_a_restart": (
        [(LogFiles.load_files, "await self.disk.sync_file(", "(")],
        None,
        "test_restart_syncs_an_unsynced_commit_before_reporting_it",
    ),
    "client_applies_a_transaction_twice": (
        [
            (
                RemoteStore.commit,
                "return TransactionResult(Outcome.UNKNOWN, 0)",
                "return await self._store.commit(type(transaction)({}, transaction.puts, transaction.deletes))",
            )
        ],
        test_races.start_run_while_stop_is_unanswered,
        "P[1-6]:",
    ),
    "one_replica_counts_as_saved": (
        [(SegmentWriter.record_sync, "= min(", "= max(")],
        [faults.slow_down_disk],
        "S2:",
    ),
    "unlisted_segment_counts_as_saved": (
        [(SlotLog._commit_successions, "version = await", "writer.state = WriterState.LISTED; version = await")],
        [faults.kill_owner, faults.delay_packets],
        "S2:",
    ),
    "segment_is_listed_before_its_tail_is_synced": (
        [(SlotLog._take_over, "await self._wait_for_replication(tail_ends)", "True")],
        test_races.lose_power_when_takeover_is_listed,
        "P[124]:",
    ),
    "grant_uses_a_stale_chain": (
        [(LeaseReconciler._build_transaction, "{key: context.slots.get_revision(grant.slot)}", "{}")],
        test_races.grant_during_chain_change,
        "P[124]:",
    ),
    "chain_change_ignores_the_revision": (
        [(ChainService._build_transaction, "{key: change.revision}", "{}")],
        test_races.change_chain_during_grant,
        "P[124]:",
    ),
    "run_settles_before_its_end_is_saved": (
        [(SaveTracker._is_log_saved, "< requested[-1][1]", "< requested[-1][1] - 6_250_000")],
        [faults.kill_owner],
        "P1:",
    ),
    "spool_counts_as_saved": (
        [(SlotLog.get_saved_tick, "not self.is_spooling(stream)", "True")],
        [faults.isolate_owner_with_replicas],
        "P[124]:",
    ),
    "old_segment_is_cut_short_for_the_spool": (
        [
            (
                chain.plan_link,
                "ends[segment.id]",
                "SegmentEnd(min(ends[segment.id].replicated_tick, successor.start_tick))",
            )
        ],
        [faults.lose_owner_and_replicas],
        "P[124]:",
    ),
}


def run_until_failure(trigger, expected):
    for seed in range(MAX_SEED_COUNT):
        if callable(trigger):
            run_script(trigger, seed)
        else:
            # Only a scenario with single faults has an age limit.
            result = run_seed(seed, trigger, is_tolerated=expected == "P5:")
            assert not result.failure, result.failure


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_caught(name, monkeypatch):
    edits, trigger, expected = MUTATIONS[name]
    for edit in edits:
        monkeypatch.setattr(edit[0], "__code__", compile_mutant(*edit))
    if trigger is None:
        with pytest.raises(AssertionError):
            getattr(test_fencing, expected)()
    else:
        with pytest.raises(AssertionError, match="AssertionError: " + expected):
            run_until_failure(trigger, expected)
