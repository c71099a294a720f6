"""Each known way to lose data is put into the real code, and a test must catch it."""

import inspect
import re
import textwrap
from functools import partial

import pytest

from runctl.controller.runs import SaveTracker
from runctl.controller.slots.chains import ChainService
from runctl.controller.slots.leases import LeaseReconciler
from runctl.log import chain, recovery
from runctl.log.slot_log import SlotLog
from runctl.log.writer import SegmentWriter
from runctl.storage.admission import Batch
from runctl.storage.group_commit import GroupCommitter
from runctl.storage.log_files import LogFiles
from runctl.storage.service import StorageService
from tests.simulation import faults
from tests.simulation.scenario import run_seed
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


def install_mutants(mutants):
    for function, code in mutants:
        function.__code__ = code


# Each entry has the edits, the faults that can expose them, and a pattern for the expected violation.
MUTATIONS = {
    "recovery_does_not_fence": (
        [(Batch.admit_fences, "in entries:", "in []:")],
        [faults.cut_owner_from_one_role, faults.delay_packets],
        "P[12]:",
    ),
    "append_lands_after_the_fence": (
        [(StorageService._build_fence_reply, "await synced", "AppendResult.SYNCED")],
        [faults.slow_down_all_disks, faults.cut_owner_from_one_role],
        "P[12]:",
    ),
    "restarted_replica_proves_the_end": (
        [(recovery._fence_replica, "boot_id == replica.boot_id", "True")],
        [faults.roll_back_disk],
        "P[124]:",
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
        [faults.lose_store_quorum, faults.kill_owner],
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
        [faults.kill_owner, faults.slow_down_all_disks],
        "P[124]:",
    ),
    "grant_uses_a_stale_chain": (
        [(LeaseReconciler._build_transaction, "{key: context.slots.get_revision(grant.slot)}", "{}")],
        [faults.delay_packets, faults.kill_owner],
        "P[124]:",
    ),
    "chain_change_ignores_the_revision": (
        [(ChainService._build_transaction, "{key: change.revision}", "{}")],
        [faults.delay_packets, faults.kill_owner],
        "P[124]:",
    ),
    "run_settles_before_its_end_is_saved": (
        [(SaveTracker.discard_saved_logs, "< end_tick", "< end_tick - 6_250_000")],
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


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_caught(name, monkeypatch):
    edits, fault_kinds, expected = MUTATIONS[name]
    mutants = [(edit[0], compile_mutant(*edit)) for edit in edits]
    if fault_kinds is None:
        for function, code in mutants:
            monkeypatch.setattr(function, "__code__", code)
        with pytest.raises(AssertionError):
            getattr(test_fencing, expected)()
        return
    results = (
        run_seed(seed, fault_kinds, expected == "P5:", partial(install_mutants, mutants))
        for seed in range(MAX_SEED_COUNT)
    )
    result = next((result for result in results if result.failure), None)
    assert result, f"none of {MAX_SEED_COUNT} seeds caught the mutation"
    assert re.search("AssertionError: " + expected, result.failure), result.failure
