"""A slot's two writers: either or both may fail, and whatever either has saved is in the export, once."""

import time

from runctl.model.identifiers import NodeKind, Stream
from runctl.model.ticks import clip_ranges, subtract_ranges
from runctl.sim.bench.saves import TraceReader
from runctl.sim.faults import list_process_targets
from tests.support.archive import assert_tiling, read_records
from tests.support.cli import run_cli
from tests.support.progress import LONGER_THAN_RING_S, start_capturing, start_dumping, wait_for_capture
from tests.support.promises import check_promises, list_owned_slots, wait_for_moves
from tests.support.waiting import wait_until


def check_traced_saves_are_exported(cluster, output_directory):
    saves = TraceReader(cluster.layout.logs_directory).read_new_records()
    for option, capture, stream in (
        ("--run", cluster.client.get_run(1), Stream.REDUCED),
        ("--dump", cluster.client.get_dump(1), Stream.RAW),
    ):
        run_cli(cluster, "export", option, 1, "--output", output_directory / stream)
        logs = read_records((output_directory / stream).glob("*.hdf5"))
        for slot in cluster.spec.slots_by_id:
            assert_tiling(logs[slot, stream], capture.start_tick, capture.stop_tick)
            exported = [(start, end) for start, end, content in logs[slot, stream] if isinstance(content, bytes)]
            traced = [
                (save.start_tick, save.end_tick)
                for save in saves
                if (save.slot, save.stream_code) == (slot, stream.code)
            ]
            assert traced
            assert clip_ranges(subtract_ranges(traced, exported), capture.start_tick, capture.stop_tick) == []


def test_owner_and_standby_lost_together_lose_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 5})
    initial_slots = start_capturing(cluster)
    servers = initial_slots[0].server, initial_slots[0].standby_server
    orphans = list_owned_slots(initial_slots, servers)
    fault_time = cluster.inject_fault("power-loss", *(f"server/{server}" for server in servers))
    cluster.client.send_alert()
    wait_for_capture(cluster)
    wait_for_moves(cluster, initial_slots, orphans, fault_time)
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_owner_and_standby_lost_just_before_an_alert_with_2_s_of_headroom_lose_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 2})
    initial_slots = start_capturing(cluster)
    # The rings must be full, or the look-back would have more headroom.
    wait_for_capture(cluster, cluster.spec.ring_depth_s)
    servers = initial_slots[0].server, initial_slots[0].standby_server
    cluster.inject_fault("power-loss", *(f"server/{server}" for server in servers))
    cluster.client.send_alert(trigger_age_s=cluster.spec.ring_depth_s - cluster.spec.dump.pretrigger_s - 2)
    wait_for_capture(cluster, 3)
    # The two servers may hold both copies of the run's first seconds, which have left the rings.
    cluster.restore(*(f"server/{server}" for server in servers))
    check_promises(cluster, initial_slots, movable_slots=list_owned_slots(initial_slots, servers))


def test_standby_that_dies_silently_between_runs_is_replaced_before_it_is_needed(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 3})
    slot = cluster.client.list_slots()[0]
    fault_time = cluster.inject_fault("power-loss", f"server/{slot.standby_server}")
    slots = cluster.client.list_slots()
    wait_for_moves(cluster, slots, list_owned_slots(slots, [slot.standby_server]), fault_time)
    wait_until(lambda: cluster.client.list_slots()[0].standby_server not in (None, slot.standby_server), 10)

    initial_slots = start_dumping(cluster)
    controllers = list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    cluster.inject_fault("pause", *controllers, f"process/{slot.process}")
    wait_for_capture(cluster, 3)
    cluster.restore(*controllers)
    check_promises(cluster, initial_slots, movable_slots=list_owned_slots(initial_slots, [slot.server]))


def test_owner_lost_before_the_death_of_its_standby_is_noticed_loses_nothing(start_cluster):
    cluster = start_cluster("small", {"dump.duration_s": 6})
    initial_slots = start_dumping(cluster)
    slot = initial_slots[0]
    orphans = list_owned_slots(initial_slots, [slot.server, slot.standby_server])
    cluster.inject_fault("power-loss", f"server/{slot.standby_server}")
    wait_for_capture(cluster, 2)
    fault_time = cluster.inject_fault("power-loss", f"server/{slot.server}")
    wait_for_capture(cluster)
    wait_for_moves(cluster, initial_slots, orphans, fault_time)
    check_promises(cluster, initial_slots, movable_slots=orphans)


def test_standby_cut_off_from_its_owner_for_a_whole_dump_moves_and_repeats_nothing(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.duration_s": LONGER_THAN_RING_S})
    slot = cluster.client.list_slots()[0]
    cluster.inject_fault("network-partition", f"server/{slot.standby_server}", peers=[f"server/{slot.server}"])
    check_promises(cluster, start_dumping(cluster))
    saves = TraceReader(cluster.layout.logs_directory).read_new_records()
    assert len({save.epoch for save in saves if (save.slot, save.stream_code) == (slot.slot, Stream.RAW.code)}) > 1
    check_traced_saves_are_exported(cluster, tmp_path)


def test_blackout_just_after_a_failover_without_a_control_plane_keeps_every_saved_tick(start_cluster, tmp_path):
    # The blackout outlasts the ring, so no saved tick can be read from it again.
    cluster = start_cluster("small", {"ring_depth_s": 4, "dump.pretrigger_s": 1, "dump.duration_s": 5})
    start_dumping(cluster)
    cluster.inject_fault("pause", *list_process_targets(cluster.spec, NodeKind.CONTROLLER, NodeKind.ETCD))
    cluster.inject_fault("power-loss", "rack/r4")
    wait_for_capture(cluster, 1, stream=Stream.RAW)
    cluster.inject_fault("power-loss", "all")
    time.sleep(cluster.spec.ring_depth_s)
    cluster.restore("all")
    wait_until(lambda: all(slot.state == "capturing" for slot in cluster.client.list_slots()), 60)
    check_promises(cluster, loss_reasons={"ring_overrun"})
    check_traced_saves_are_exported(cluster, tmp_path)


def test_writes_of_a_paused_owner_that_no_controller_could_replace_change_no_export(start_cluster, tmp_path):
    cluster = start_cluster("small", {"dump.duration_s": 18})
    initial_slots = start_dumping(cluster)
    slot, controllers = initial_slots[0], list_process_targets(cluster.spec, NodeKind.CONTROLLER)
    cluster.inject_fault("pause", *controllers, f"process/{slot.process}")
    wait_for_capture(cluster, 15)
    restore_time = cluster.restore(f"process/{slot.process}")
    wait_for_capture(cluster, 2)
    saves = TraceReader(cluster.layout.logs_directory).read_new_records()
    assert (slot.slot, slot.epoch) in {(save.slot, save.epoch) for save in saves if save.monotonic_time > restore_time}
    cluster.restore(*controllers)
    check_promises(cluster, initial_slots)
    check_traced_saves_are_exported(cluster, tmp_path)
