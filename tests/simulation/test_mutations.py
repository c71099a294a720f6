"""Each known way to lose data, or to hide a loss, is put into the real code, and a test must catch it."""

import inspect
import re
import textwrap
from functools import partial

import pytest

from runctl.archive import disk
from runctl.archive_control.cell.finality import FinalityGate
from runctl.archive_control.run.copies import CopyReconciler
from runctl.archive_control.run.reconciler import ArchiveReconciler
from runctl.log import commit, fencing
from runctl.log.batches import Batch
from runctl.log.writer import LogWriter
from runctl.model.outcomes import OutcomeTracker
from runctl.node.link import ControllerLink
from runctl.run_control.alerts import AlertRecorder
from runctl.runs import dumps, transitions
from runctl.runs.proposals import HeldProposals
from runctl.slot_control.logs.fences import SlotFence
from runctl.slot_control.logs.settlement import CommitTracker
from runctl.slot_control.placement import grants
from runctl.slot_control.state.table import SlotTable
from runctl.storage.fences import FenceTable
from runctl.storage.group_commit import GroupCommitter
from runctl.storage.log_files import LogFiles
from runctl.storage.service import StorageService
from tests.simulation import faults, test_races
from tests.simulation import test_fencing_rules as outages
from tests.simulation.scenario import run_script, run_seed
from tests.simulation.store import RemoteStore
from tests.simulation.virtual_cluster import add_archivers
from tests.support.memory_disk import MemoryDisk
from tests.unit.archive_control import test_archive_finality
from tests.unit.log import test_commit
from tests.unit.storage import test_appends, test_fencing

MAX_SEED_COUNT = 400
MAX_SCRIPT_SEED_COUNT = 10
# The trigger for which the archive's own random faults suffice.
ARCHIVING_SEEDS = [faults.drop_store_replies]


def compile_mutant(function, original, replacement):
    source = textwrap.dedent(inspect.getsource(function))
    assert original in source, f"{function.__qualname__} no longer contains {original!r}"
    namespace = {}
    exec(source.replace(original, replacement), function.__globals__, namespace)
    return namespace[function.__name__].__code__


# Each entry has the edits, a trigger, and a pattern for the expected violation. The trigger is a list of random faults,
# or a script if fewer than one seed in ten would expose the edits. Without a pattern, the trigger is a unit test.
MUTATIONS = {
    "health_ignores_outcomes": (
        [(OutcomeTracker.assess_slots, "if slot in slots}", "if False}")],
        test_races.pause_all_writers_without_a_quorum,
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
        [(AlertRecorder._add_alerts, "if alert not in self._records", "if False")],
        test_races.deliver_alert_to_agents_only,
        "P6: alert",
    ),
    "f1_acknowledgement_precedes_the_sync": (
        [(MemoryDisk.append_durably, "await self.sync_file(name)", "asyncio.create_task(self.sync_file(name))")],
        [faults.lose_server_power],
        "F1:",
    ),
    "f1_one_replica_counts_as_saved": (
        [(Batch.record_sync, "self.replica_count", "1")],
        [faults.slow_down_disk],
        "F7:",
    ),
    "f2_recovery_does_not_fence": (
        [(FenceTable.add_fence, " + entry.retired_epochs", "")],
        outages.deliver_old_fence_before_retired_owner_returns,
        "(F1|P2):",
    ),
    "f2_fence_tick_is_ignored": (
        [(FenceTable.add_fence, "entry.fence_ticks.items()", "()")],
        outages.deliver_appends_after_their_loss_is_committed,
        "F1:",
    ),
    "f2_failed_disk_answers": (
        [(StorageService._build_fence_reply, "self.check_disk()", "pass")],
        test_fencing.test_fence_is_not_answered_if_the_sync_before_it_fails,
        None,
    ),
    "f2_damage_is_read_as_absence": (
        [(fencing.compute_fenced_tick, " if not answer.has_damage", "")],
        outages.recover_ticks_while_only_a_damaged_replica_answers,
        "(F1|P2):",
    ),
    "f3_restarted_node_proves_absence": (
        [(fencing.compute_fenced_tick, " or replica not in intact", "")],
        outages.recover_ticks_while_only_a_wiped_replica_answers,
        "(F1|P2):",
    ),
    "f3_one_answer_fences_the_nodeset": (
        [(fencing.compute_fenced_tick, "count_racks(unproven) < lease.replica_count", "intact")],
        outages.recover_ticks_while_all_replicas_are_down,
        "(F1|P2):",
    ),
    "f3_fence_counts_for_a_later_epoch": (
        [(fencing.FenceAnswer.get_fence_tick, "epoch > self.last_epoch", "False")],
        test_commit.test_fence_that_was_sent_before_a_grant_closes_no_hole,
        None,
    ),
    "f3_node_forgets_its_fence": (
        [(FenceTable.find_refusal, "entry.boot_id != self._boot_id", "False")],
        partial(test_fencing.test_restarted_node_refuses_its_old_boot_id_and_reports_the_new_one, "intact", [(0, 4)]),
        None,
    ),
    "f3_unconfirmed_answer_counts": (
        [(SlotFence.confirm_answers, "boot_ids.get(node) == answer.replica.boot_id", "True")],
        outages.rejoin_between_the_answers_to_a_fence,
        "(F1|P2):",
    ),
    "f4_restarted_node_is_ready_at_once": (
        [(FenceTable.is_ready, "has_rejoin_quorum(lease, self._get_entry(slot, lease).ready_peers)", "True")],
        outages.restart_copyset_before_retired_owner_returns,
        "(F1|P2):",
    ),
    "f4_rejoin_omits_the_fences": (
        [(FenceTable.merge_lease, "self.add_fence(state.fence)", "pass")],
        outages.rejoin_copyset_before_retired_owner_returns,
        "(F1|P2):",
    ),
    "f4_append_lands_after_the_fence": (
        [(StorageService._build_fence_reply, "await self.committer.flush_writes()", "")],
        outages.fence_owner_during_its_syncs,
        "P2:",
    ),
    "f5_loss_is_committed_without_a_fence": (
        [(commit._close_holes, "find_fenced_tick(lost_nodes)", "MAX_TICK")],
        outages.recover_ticks_while_all_replicas_are_down,
        "F1:",
    ),
    "f5_only_retired_epochs_are_fenced": (
        [(commit._close_holes, "in record.leases]", "in record.leases if lease.role is WriterRole.RETIRED]")],
        outages.deliver_appends_after_their_loss_is_committed,
        "F1:",
    ),
    "f6_unfenced_epoch_is_dropped": (
        [(commit.decide_slot, "return is_fenced and", "return")],
        outages.recover_ticks_while_all_replicas_are_down,
        "P2:",
    ),
    "f6_epoch_is_dropped_before_its_data_is_committed": (
        [(commit.decide_slot, "is_fenced and not decision.copies", "is_fenced")],
        outages.recover_ticks_from_one_replica,
        "P2:",
    ),
    "f7_single_copy_is_committed_and_repaired_afterwards": (
        [(commit._add_extents, "count_racks(extent.replicas) >= replica_count", "True")],
        outages.recover_ticks_from_one_replica,
        "F7:",
    ),
    "f8_archiving_passes_the_final_tick": (
        [(FinalityGate.select_final_files, "if not awaited:", "if True:")],
        test_archive_finality.test_file_keeps_its_end_until_all_its_logs_are_final,
        None,
    ),
    "f8_one_archived_copy_permits_a_trim": (
        [(CopyReconciler.is_protected, ">= self._membership.spec.replica_count", ">= 1")],
        ARCHIVING_SEEDS,
        "F8: after a trim",
    ),
    "f8_archive_file_is_not_synced": (
        [(disk.sync_and_evict, "os.fsync(file.fileno())", "pass")],
        ARCHIVING_SEEDS,
        "F8: after a trim",
    ),
    "f8_surplus_deletion_takes_a_needed_copy": (
        [(CopyReconciler._delete_surplus_copies, "view not in kept", "view is not kept[0]")],
        ARCHIVING_SEEDS,
        "F8: after the deletion",
    ),
    "archive_takes_ticks_twice": (
        [
            (CopyReconciler._catalogue_file, "self._overlaps_archive(file) and", "False and"),
            (ArchiveReconciler._build_plan_request, "catalogue.list_untrimmed_files()", "[]"),
        ],
        ARCHIVING_SEEDS,
        "P4: .* archive the same ticks",
    ),
    "f8_duplicate_is_deleted_before_it_is_archived": (
        [
            (
                StorageService._build_fence_reply,
                "return FenceReply",
                "for entry, logs in zip(request.entries, results):\n"
                "        for log in logs:\n"
                "            kept = self.log.index.locations.get((log.slot, log.stream), [])\n"
                "            retired = [epoch for bounds in entry.retired_epochs for epoch in range(*bounds)]\n"
                "            kept[:] = [copy for copy in kept if copy.sequence.epoch not in retired] or kept\n"
                "    return FenceReply",
            )
        ],
        outages.deliver_old_fence_before_retired_owner_returns,
        "P1:",
    ),
    "late_fence_reopens_a_retired_epoch": (
        [(FenceTable.add_fence, "self._retired_epochs.get(entry.slot, []) + ", "")],
        outages.deliver_old_fence_before_retired_owner_returns,
        "(F1|P2):",
    ),
    "new_epoch_has_no_first_tick": (
        [
            (
                LogWriter.set_lease,
                "self.lease, self.first_tick = lease, max(self.first_tick, first_tick)",
                "self.lease, saved_ranges = lease, ()",
            )
        ],
        outages.grant_new_epoch_to_writer_that_holds_lost_ticks,
        "F1:",
    ),
    "new_nodeset_has_no_new_epoch": (
        [
            (
                grants.assign_writers,
                "(lease.writer, lease.nodeset, lease.replica_count) == terms",
                "lease.writer == terms[0]",
            )
        ],
        [faults.roll_back_disk],
        "P2:",
    ),
    "not_requested_is_committed_without_a_fence": (
        [
            (
                commit._close_holes,
                "find_fenced_tick(lost_nodes)",
                "max(find_fenced_tick(lost_nodes), min([*intersect_ranges(holes, facts.requested), (MAX_TICK,)])[0])",
            )
        ],
        outages.save_window_that_etcd_never_records,
        "F1:",
    ),
    "recovery_waits_for_every_replica": (
        [(fencing.compute_fenced_tick, " or count_racks(unproven) < lease.replica_count", "")],
        outages.recover_ticks_from_one_replica,
        "P5:",
    ),
    "log_is_truncated_to_the_reported_extents": (
        [(commit._add_extents, "list_found_extents(answers, stream, covered + in_flight)", "()")],
        outages.recover_ticks_from_one_replica,
        "(F1|P2):",
    ),
    # Linux reports a write error only once, so a second sync succeeds without the data.
    "failed_sync_is_retried": (
        [(GroupCommitter._commit_writes, "self.mark_disk_failed(error)", "return results")],
        test_appends.test_failed_sync_is_never_retried,
        None,
    ),
    "page_cache_is_trusted_after_a_restart": (
        [(LogFiles.load_files, "await self.disk.sync_file(", "(")],
        test_appends.test_restart_syncs_an_unsynced_commit_before_reporting_it,
        None,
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
    **{
        name: (
            [
                (SlotTable.commit_change, "{key: self._view.get_revision(slot)}", "{}"),
                (SlotTable.is_busy, "self._last_commits.get(slot)", "None"),
                (SlotTable.wait_for_commits, "in slots if", "in () if"),
            ],
            play_script,
            "P[24]:",
        )
        for name, play_script in [
            ("grant_overwrites_a_log_commit", test_races.grant_during_log_commit),
            ("log_commit_overwrites_a_grant", test_races.commit_log_during_grant),
        ]
    },
    "run_settles_before_its_end_is_committed": (
        [(CommitTracker._is_log_decided, ", *list_open_ranges(slot, stream)", "")],
        [faults.kill_owner],
        "P1:",
    ),
}


def run_until_failure(trigger, expected):
    if expected is None:
        trigger()
    elif callable(trigger):
        for seed in range(MAX_SCRIPT_SEED_COUNT):
            run_script(trigger, seed, is_tolerated=trigger.__module__ != outages.__name__)
    else:
        # A mutant can break several properties, and only the expected one shows that its check works.
        for seed in range(MAX_SEED_COUNT):
            options = {"edit_spec": add_archivers} if trigger is ARCHIVING_SEEDS else {}
            failure = run_seed(seed, trigger, is_tolerated=False, **options).failure
            assert not re.search("AssertionError: " + expected, failure), failure


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_caught(name, monkeypatch):
    edits, trigger, expected = MUTATIONS[name]
    for edit in edits:
        monkeypatch.setattr(edit[0], "__code__", compile_mutant(*edit))
    with pytest.raises(AssertionError, match=expected and "AssertionError: " + expected):
        run_until_failure(trigger, expected)


def test_seeds_that_tolerate_no_loss_need_the_direct_path_of_a_start(monkeypatch):
    """That path carries a start twice: as a proposal, and as a committed schedule."""
    monkeypatch.setattr(HeldProposals, "add_proposals", lambda *_: [])
    monkeypatch.setattr(ControllerLink, "accept_direct_schedule", lambda *_: None)
    results = (run_seed(seed, faults.WINDOW_OPENING_FAULTS, is_tolerated=True) for seed in range(MAX_SEED_COUNT))
    assert any("ticks were lost to single faults" in result.failure for result in results)
