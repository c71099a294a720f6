"""A follower of partition west, from which an `apply` takes module m1 with its slots 0-3."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from runctl.api.schemas.replicas import CheckpointRequest
from runctl.api_server import departed_slots
from runctl.api_server.routes import config as config_routes
from runctl.etcd.keys import SPEC
from runctl.etcd.store import Transaction
from runctl.model.control import ControlRecord
from runctl.model.departures import extend_departures
from runctl.model.followers import find_end_ticks
from runctl.model.processes import build_replica_specs, find_followed_partition
from runctl.model.ticks import MAX_TICK, to_ticks
from runctl.protocol.queries import GetSlots, SlotStatusList
from runctl.runs.tables import CONTROL
from tests.support.waiting import wait_until
from tests.unit.api.test_checkpoints import build_replica, place_replica
from tests.unit.api.test_restored_history import build_run

MOVED_SLOTS = {0, 1, 2, 3}


def declare_partitions(api, west_modules, west_name="west", replica_count=1):
    """Apply the partitions, and return the stored spec once the API server has it."""

    def edit_config(config):
        east_modules = [name for name in ("m1", "m3") if name not in west_modules]
        config["modules"][2:] = [{"name": "m3", "frontends": [{"address": "frontend.invalid:7300", "slots": "15"}]}]
        config["modules"][1]["frontends"][0]["slots"] = "4-14"
        config["partitions"] = [{"name": "east", "modules": east_modules}, {"name": west_name, "modules": west_modules}]
        config["processes"][0] |= {"replicas": replica_count, "partition": west_name}

    generation = api.apply_edit(edit_config).generation
    wait_until(lambda: api.client.get_status().generation == generation)
    return SPEC.decode(api.run_coroutine(api.store.get_keys([SPEC.prefix])).entries[0].value)


def declare_module_slots(api, module_index, slots):
    api.router.add(GetSlots, lambda *_: SlotStatusList([]))
    result = api.apply_edit(lambda config: config["modules"][module_index]["frontends"][0].update(slots=slots))
    wait_until(lambda: api.client.get_status().generation == result.generation)


def report_position(replica, tick, is_live=False):
    """Report `tick` for slot 0 twice, because the stored position decides. Return the last reply."""
    request = CheckpointRequest(unread={0: [(tick, MAX_TICK)]}, state="{}", live=is_live)
    return [replica.save_checkpoint(request) for _ in range(2)][-1]


@pytest.fixture
def log(monkeypatch):
    """The layout of every slot's log."""
    layout = SimpleNamespace(saved_tick=150)

    async def fetch_layouts(_context, slots, _stream):
        return dict.fromkeys(slots, layout)

    monkeypatch.setattr(departed_slots, "fetch_layouts", fetch_layouts)
    return layout


@pytest.fixture
def version(api):
    return declare_partitions(api, ["m1", "m2"]).processes[0]


@pytest.fixture
def expire_lookback(monkeypatch):
    monkeypatch.setattr(departed_slots, "to_ticks", lambda duration_s: -to_ticks(duration_s))


@pytest.mark.parametrize("is_live", [False, True])
@pytest.mark.parametrize("west_name", ["west", "renamed"])
def test_moved_slot_is_kept_up_to_the_tick_of_the_apply(api, version, log, expire_lookback, is_live, west_name):
    replica = place_replica(api, 1, version)
    report_position(replica, 120, is_live)
    declare_partitions(api, ["m1", "m2"], west_name)
    start_tick = replica.get_slot_share().unread[0][0][0] + to_ticks(api.spec.ring_depth_s)
    end_tick = declare_partitions(api, ["m2"], west_name).departure_ticks[0]
    assert start_tick <= end_tick
    # The new partition has saved later ticks.
    log.saved_tick = end_tick + 1000

    replica = place_replica(api, 2, version)
    reply = replica.save_checkpoint(CheckpointRequest(live=is_live))
    assert (reply.unread[0], reply.end_ticks) == ([(120, MAX_TICK)], dict.fromkeys(MOVED_SLOTS, end_tick))
    assert 0 in report_position(replica, end_tick - 1, is_live).unread
    assert 0 not in report_position(replica, end_tick, is_live).unread


@pytest.mark.parametrize(
    ("saved_tick", "is_run_settled", "is_live", "is_kept"),
    [
        pytest.param(150, True, False, True, id="unread run or dump"),
        pytest.param(120, True, False, False, id="end of the log"),
        pytest.param(120, False, False, True, id="unsaved end of the run"),
        pytest.param(120, True, True, True, id="live"),
    ],
)
def test_moved_slot_is_dropped_once_its_log_can_have_no_unread_tick(
    api, version, log, expire_lookback, saved_tick, is_run_settled, is_live, is_kept
):
    log.saved_tick = saved_tick
    replica = place_replica(api, 1, version)
    declare_partitions(api, ["m2"])
    if not is_run_settled:
        # It has slots 0-3 from tick 100 to 150.
        control = ControlRecord(runs={1: replace(build_run(1), is_saved=False, is_settled=False)})
        api.run_coroutine(api.store.commit(Transaction({}, {CONTROL.prefix: CONTROL.encode(control)})))
    assert (0 in report_position(replica, 120, is_live).unread) is is_kept


def test_moved_slot_is_kept_while_a_lookback_can_save_its_earlier_ticks(api, version, log):
    declare_partitions(api, ["m2"])
    assert 0 in report_position(place_replica(api, 1, version), log.saved_tick).unread


@pytest.mark.parametrize("is_live", [False, True])
def test_moved_slot_of_a_removed_replica_goes_to_the_first_replica(api, version, log, is_live):
    declare_partitions(api, ["m1", "m2"], replica_count=2)
    request = CheckpointRequest(unread={1: [(120, MAX_TICK)]}, state="{}", live=is_live)
    place_replica(api, 1, version, index=1).save_checkpoint(request)
    end_tick = declare_partitions(api, ["m2"]).departure_ticks[1]
    reply = place_replica(api, 2, version).save_checkpoint(CheckpointRequest(live=is_live))
    assert (reply.unread[1], reply.end_ticks[1]) == ([(120, MAX_TICK)], end_tick)
    assert api.client.get_checkpoint("dqm-1").unread == {}


def test_slot_that_returns_continues_at_its_position_without_an_end(api, version, log):
    replica = place_replica(api, 1, version)
    declare_partitions(api, ["m2"])
    assert 0 in report_position(replica, 120).end_ticks
    declare_partitions(api, ["m1", "m2"])
    reply = replica.save_checkpoint(CheckpointRequest())
    assert (reply.unread[0], reply.end_ticks) == ([(120, MAX_TICK)], {})


def test_slots_that_only_a_new_version_omits_are_dropped(api, version, log):
    unread = {slot: [(MAX_TICK - 1, MAX_TICK)] for slot in range(15)}
    place_replica(api, 1, version).save_checkpoint(CheckpointRequest(unread=unread, state="{}"))
    reply = place_replica(api, 2, replace(version, partition="east")).save_checkpoint(CheckpointRequest())
    assert reply.unread.keys() == {15}


def test_slots_that_an_earlier_release_took_away_have_an_end_tick(api, version):
    spec = replace(declare_partitions(api, ["m2"]), departures=(), applied_time=1000.0)
    end_ticks = find_end_ticks(spec, [0, 4, 99], {4}, None, is_same_version=True)
    assert end_ticks == {0: to_ticks(1000), 99: MAX_TICK}


def test_replica_follows_the_run_state_of_its_renamed_partition(api, version):
    spec = declare_partitions(api, ["m1", "m2"], "renamed")
    old_version = replace(version, follows_run_state=True)
    assert find_followed_partition(spec, old_version) == "renamed"
    assert build_replica_specs(spec, [build_replica(api, 1, old_version)])["dqm-0"].partition == "renamed"


@pytest.mark.parametrize("west_name", ["west", "renamed"])
@pytest.mark.parametrize("is_live", [False, True])
def test_slot_that_joins_and_leaves_while_the_follower_is_down_is_read_once(
    api, log, expire_lookback, is_live, west_name
):
    version = declare_partitions(api, ["m2"]).processes[0]
    request = CheckpointRequest(unread={4: [(120, MAX_TICK)]}, state="{}", live=is_live)
    place_replica(api, 1, version).save_checkpoint(request)
    declare_partitions(api, ["m1", "m2"])
    end_tick = declare_partitions(api, ["m2"], west_name).departure_ticks[0]

    replica = place_replica(api, 2, replace(version, partition=west_name))
    reply = replica.save_checkpoint(CheckpointRequest(live=is_live))
    assert (reply.unread.get(0), reply.end_ticks) == ([(120, MAX_TICK)], dict.fromkeys(MOVED_SLOTS, end_tick))
    assert 0 not in report_position(replica, end_tick, is_live).unread
    assert 0 not in replica.save_checkpoint(CheckpointRequest(live=is_live)).unread


@pytest.mark.parametrize("step_s", [0, 3600])
def test_slot_that_leaves_at_a_tick_that_the_follower_has_seen_already_is_read_once(
    api, log, expire_lookback, monkeypatch, step_s
):
    """The clock steps back by `step_s` between two departures."""
    ticks = [api._get_present_tick()]
    monkeypatch.setattr(config_routes, "extend_departures", lambda old, new, _: extend_departures(old, new, ticks[-1]))
    version = declare_partitions(api, ["m2"]).processes[0]
    request = CheckpointRequest(unread={4: [(120, MAX_TICK)]}, state="{}")
    place_replica(api, 1, version).save_checkpoint(request)
    ticks.append(ticks[0] - to_ticks(step_s))
    declare_partitions(api, ["m1", "m2"])
    declare_partitions(api, ["m2"])

    replica = place_replica(api, 2, version)
    assert replica.save_checkpoint(CheckpointRequest()).end_ticks == dict.fromkeys(MOVED_SLOTS, ticks[-1])
    assert 0 not in report_position(replica, ticks[-1]).unread
    assert 0 not in replica.save_checkpoint(CheckpointRequest()).unread


@pytest.mark.parametrize(("selection", "is_read"), [(None, True), ("0-20", True), ("0-15", False)])
def test_slot_that_is_added_and_removed_while_its_replica_is_down_goes_to_one_replica(api, log, selection, is_read):
    api.apply_edit(lambda config: config["processes"][0].update(replicas=2))
    wait_until(lambda: api.client.get_status().generation == 2)
    replicas = [place_replica(api, index + 1, index=index) for index in range(2)]
    request = CheckpointRequest(slots=selection, live=True)
    for replica in replicas:
        replica.save_checkpoint(request)
    declare_module_slots(api, 1, "4-16")
    declare_module_slots(api, 1, "4-15")
    assert [16 in replica.save_checkpoint(request).unread for replica in 2 * replicas] == 2 * [is_read, False]


def test_follower_gets_no_slot_that_left_before_its_first_start_or_left_another_partition(api, version, log):
    declare_partitions(api, ["m2"])
    replica = place_replica(api, 1, version)
    assert replica.save_checkpoint(CheckpointRequest()).unread.keys() == set(range(4, 15))
    declare_module_slots(api, 0, "0-2")
    assert replica.save_checkpoint(CheckpointRequest()).unread.keys() == set(range(4, 15))
