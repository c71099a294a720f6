import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from runctl.log.completion import NodeStatus, estimate_completions
from runctl.log.copysets import choose_copyset, find_min_priority, has_working_copyset, select_targets
from runctl.protocol.storage import Priority
from tests.support.leases import build_lease, build_replicas

LEASE = build_lease()
DOWN, RESTARTED, LATE, ON_RESERVE = (
    NodeStatus(),
    NodeStatus(2),
    NodeStatus(1, is_overdue=True),
    NodeStatus(1, Priority.DUMP),
)


def build_nodes(**statuses):
    return dict.fromkeys("abc", NodeStatus(1)) | statuses


def select_nodes(priority=Priority.RUN, synced="", unanswered="", **statuses):
    nodes = build_nodes(**statuses)
    choice = choose_copyset(None, LEASE, priority, nodes, estimate_completions(nodes, {}, 0), 0.05, 0)
    targets = select_targets(choice, LEASE.replica_count, nodes, build_replicas(synced), build_replicas(unanswered))
    return "".join(replica.node for replica in targets)


def test_spare_replaces_a_node_that_is_down_restarted_late_or_full():
    assert select_nodes() == select_nodes(Priority.DUMP, a=ON_RESERVE) == "ab"
    for status in (DOWN, RESTARTED, LATE, ON_RESERVE, NodeStatus(1, disk_s=0.5)):
        assert select_nodes(a=status) == "bc"


def test_batch_goes_to_the_spare_only_if_that_saves_it_sooner():
    assert select_nodes(synced="a", unanswered="b") == ""
    assert select_nodes(synced="a", unanswered="b", b=LATE) == "c"
    assert select_nodes(synced="a", unanswered="b", b=LATE, c=LATE) == ""
    assert select_nodes(unanswered="ab", a=LATE, b=LATE) == ""


def test_copyset_is_kept_for_a_second_and_until_another_is_clearly_better():
    lease, choice = replace(LEASE, nodeset=build_replicas("abcde")), None
    nodes = dict.fromkeys("abcde", NodeStatus(1))
    for now, delays_s, expected_nodes in [
        (0, {}, "ab"),
        (2, {"a": 0.1}, "ab"),
        (3, {"a": 0.5, "c": 0.5}, "bd"),
        (3.5, {"b": 0.5}, "bd"),
        (4.5, {"b": 0.5}, "ad"),
        (10, {}, "ad"),
        (15, {}, "ab"),
    ]:
        choice = choose_copyset(choice, lease, Priority.RUN, nodes, dict.fromkeys(nodes, 0.01) | delays_s, 0.05, now)
        assert {replica.node for replica in choice.copyset} == set(expected_nodes), now


def test_idle_node_does_not_seem_faster_behind_the_writers_own_slow_link():
    nodes = {name: NodeStatus(1) for name in "abc"}
    for name in "ab":
        nodes[name].record_append(2**20, send_time=0, disk_s=0, now=1)
    assert estimate_completions(nodes, {}, 1) == dict.fromkeys("abc", 1)


@pytest.mark.parametrize(
    ("append_bytes", "transfer_s", "local_disk_s", "expected_nodes"),
    [(2**22, 0.15, 0, "bc"), (2**12, 0.15, 0, "ab"), (2**22, 0.01, 0, "ab"), (2**22, 0.15, 0.3, "ab")],
    ids=["saturated link", "small appends", "fast link", "slow local disk"],
)
def test_local_node_replaces_the_slower_remote_one_only_on_a_saturated_link(
    append_bytes, transfer_s, local_disk_s, expected_nodes
):
    nodes = {"a": NodeStatus(1), "b": NodeStatus(1), "c": NodeStatus(1, is_local=True, disk_s=local_disk_s)}
    choice = choose_copyset(None, LEASE, Priority.DUMP, nodes, estimate_completions(nodes, {}, 0), 0.05, 0)
    nodes["a"].record_append(append_bytes, send_time=0, disk_s=0, now=1.1 * transfer_s)
    nodes["b"].record_append(append_bytes, send_time=0, disk_s=0, now=transfer_s)
    choice = choose_copyset(choice, LEASE, Priority.DUMP, nodes, estimate_completions(nodes, {}, 0.2), 0.05, 0.2)
    assert {replica.node for replica in choice.copyset} == set(expected_nodes)


def test_wait_behind_older_ticks_neither_makes_a_node_slow_nor_delays_its_deadline():
    node = NodeStatus(1, is_busy=True)
    node.record_append(2**10, send_time=0, disk_s=3, now=3, overtaken_s=2.75)
    assert estimate_completions({"a": node}, {}, 3) == {"a": 0.25}
    assert node.estimate_reply_interval(2**10, 3) == pytest.approx(0.1)


def test_copyset_works_unless_two_nodes_are_unusable_or_stalled():
    assert has_working_copyset(LEASE, build_nodes(a=DOWN, b=LATE))
    assert not has_working_copyset(LEASE, build_nodes(a=RESTARTED, b=NodeStatus(1, is_stalled=True)))


STATUSES = st.builds(NodeStatus, st.sampled_from([1, 1, 2, None]), st.sampled_from(Priority), st.booleans())
NODES = st.fixed_dictionaries(dict.fromkeys("abc", STATUSES))


@given(NODES, st.sampled_from(Priority))
def test_new_batch_goes_to_exactly_one_copyset_if_any_admits_it(nodes, priority):
    admitting = {name for name, node in nodes.items() if node.boot_id == 1 and node.min_priority <= priority}
    targets = set(select_nodes(priority, **nodes))
    assert targets <= admitting and len(targets) == (2 if len(admitting) >= 2 else 0)


def test_space_on_a_node_that_is_down_does_not_admit_a_priority():
    assert find_min_priority(LEASE, build_nodes(a=ON_RESERVE)) is Priority.RUN
    assert find_min_priority(LEASE, build_nodes(a=ON_RESERVE, c=DOWN)) is Priority.DUMP
    # Without a usable copyset, queued data is kept for the nodes' return.
    assert find_min_priority(LEASE, build_nodes(b=DOWN, c=DOWN)) is Priority.RUN


@pytest.mark.parametrize(("is_local", "expected_nodes"), [(True, "ab"), (False, "bc")])
def test_dump_leaves_a_slow_node_and_returns_early_only_to_a_local_one(is_local, expected_nodes):
    nodes, choice, copysets = build_nodes(a=NodeStatus(1, is_local=is_local)), None, []
    for now, delay_s in [(0, 0.0), (2, 0.5), (21, 0.0), (23, 0.0)]:
        choice = choose_copyset(choice, LEASE, Priority.DUMP, nodes, {"a": delay_s, "b": 0.0, "c": 0.0}, 0.05, now)
        copysets.append("".join(replica.node for replica in choice.copyset))
    assert copysets == ["ab", "bc", "bc", expected_nodes]
