import asyncio
import itertools
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

from runctl.etcd.cold_start import Bootstrap, StartEmpty, StartFromDisk, Wait, decide_start, find_preferred_member
from runctl.etcd.members import explain_unsafe_member_change, lacks_running_voters
from runctl.etcd.rpc import RpcClient
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, ServerSpec, compute_quorum
from runctl.protocol.store_members import MemberReport, MemberState, RaftPosition

ACKNOWLEDGED_INDEX = 3


def build_report(server, index=None, state=MemberState.WAITING, cluster_id=7, **fields):
    """An `index` of None means an empty disk."""
    disk = {} if index is None else {"cluster_id": cluster_id, "position": RaftPosition(1, index)}
    return MemberReport(server=server, state=state, nonce=f"nonce-{server}", **disk, **fields)


def decide_all(reports, servers="abc", **options):
    return [decide_start(own, [item for item in reports if item is not own], servers, **options) for own in reports]


def iterate_disk_states(servers):
    """Yield the last index of each disk, with the write on a majority and then at most one disk older or empty."""
    for holders in itertools.combinations(servers, compute_quorum(len(servers))):
        indexes = {server: ACKNOWLEDGED_INDEX if server in holders else 1 for server in servers}
        yield indexes
        for server, index in itertools.product(servers, (None, 0, 2)):
            yield indexes | {server: index}


@pytest.mark.parametrize("servers", ["abc", "abcde"])
def test_first_quorum_holds_every_acknowledged_write_in_any_arrival_order(servers):
    for indexes, order in itertools.product(iterate_disk_states(servers), itertools.permutations(servers)):
        reports = []
        for server in order:
            reports.append(build_report(server, indexes[server]))
            for report, decision in zip(reports, decide_all(reports, servers), strict=True):
                if report.state is MemberState.WAITING and not isinstance(decision, Wait):
                    report.state = MemberState.STARTING
        started_indexes = [indexes[report.server] for report in reports if report.state is MemberState.STARTING]
        assert len(started_indexes) == compute_quorum(len(servers))
        assert ACKNOWLEDGED_INDEX in started_indexes and None not in started_indexes


def test_late_founder_bootstraps_the_same_cluster_unless_it_has_restarted():
    nonces = ["nonce-a", "nonce-b", "nonce-c"]
    assert decide_all([build_report(server) for server in "abc"]) == 3 * [Bootstrap(nonces)]
    founder, late = build_report("a", 1, MemberState.STARTING, bootstrap_nonces=nonces), build_report("b")
    assert decide_start(late, [founder], "abc") == Bootstrap(nonces)
    late.nonce = "renewed"
    assert isinstance(decide_start(late, [founder], "abc"), Wait)


def test_empty_member_starts_only_after_the_last_member_with_data():
    reports = [build_report("a", 5), build_report("b"), build_report("c")]
    assert [type(decision) for decision in decide_all(reports)] == [StartFromDisk, Wait, Wait]
    reports[0].state = MemberState.STARTING
    assert decide_all(reports)[2] == StartEmpty("a")


def test_empty_members_start_one_at_a_time():
    reports = [build_report("a", 5, MemberState.STARTING), *(build_report(server) for server in "bcde")]
    for expected_index in (4, 3):
        decisions = decide_all(reports, "abcde")
        assert [index for index, decision in enumerate(decisions) if decision == StartEmpty("a")] == [expected_index]
        reports[expected_index].state = MemberState.STARTING


def test_disks_are_never_discarded_when_all_fail_to_start():
    reports = [build_report(server, 5, is_damaged=True) for server in "abc"]
    assert {type(decision) for decision in decide_all(reports)} <= {StartFromDisk, Wait}


@pytest.mark.parametrize("servers", ["abc", "abcde"])
def test_failing_members_never_give_way_to_a_shorter_log(servers):
    for indexes, are_failing in itertools.product(
        iterate_disk_states(servers), itertools.product([False, True], repeat=len(servers))
    ):
        reports = [
            build_report(server, indexes[server], is_failing=is_failing and indexes[server] is not None)
            for server, is_failing in zip(servers, are_failing, strict=True)
        ]
        working_count = sum(bool(report.cluster_id and not report.is_failing) for report in reports)
        # An older disk beside failing ones is a second fault, like an older disk beside empty ones.
        if any(are_failing) and {0, 2} & set(indexes.values()) and working_count >= compute_quorum(len(servers)):
            continue
        kept_indexes = []
        for _ in servers:
            for report, decision in zip(reports, decide_all(reports, servers), strict=True):
                if report.state is MemberState.WAITING and not isinstance(decision, Wait):
                    report.state = MemberState.STARTING
                    kept_indexes.append(report.position.index if decision == StartFromDisk() else None)
        assert len(kept_indexes) == compute_quorum(len(servers))
        assert ACKNOWLEDGED_INDEX in kept_indexes


def test_failing_member_tries_again_beside_a_running_member_that_is_behind():
    reports = [*(build_report(server, 9, is_failing=True) for server in "ab"), build_report("c", 5, MemberState.VOTER)]
    assert [type(decision) for decision in decide_all(reports)[:2]] == [Wait, StartFromDisk]


def test_failing_member_tries_again_while_the_others_could_only_wait_for_an_absent_one():
    own = build_report("a", 9, is_failing=True, is_verified=True)
    others = [build_report("b", 9, MemberState.VOTER, is_verified=True)]
    assert decide_start(own, others, "abc") == StartFromDisk()
    assert decide_start(own, others, "abc", skipped_servers=["c"]) == StartEmpty("b")


@pytest.mark.parametrize(("index", "is_verified"), [(9, False), (5, False), (5, True)])
def test_failing_member_is_left_out_beside_a_working_majority(index, is_verified):
    others = [build_report(server, index, is_verified=is_verified) for server in "ab"]
    decisions = decide_all([*others, build_report("c", 9, is_failing=True)])
    assert [type(decision) for decision in decisions] == [StartFromDisk, StartFromDisk, Wait]


def test_disk_of_an_earlier_cluster_does_not_start():
    reports = [build_report("a", 900, cluster_id=6), build_report("b", 5), build_report("c", 5)]
    assert [type(decision) for decision in decide_all(reports)] == [Wait, StartFromDisk, StartFromDisk]


def test_one_more_member_starts_after_a_stalled_election_but_never_beside_a_leader():
    reports = [build_report("a", 4), *(build_report(server, 5, MemberState.STARTING) for server in "bc")]
    assert decide_all(reports, is_stalled=True)[0] == StartFromDisk()
    reports[1].has_leader = True
    assert isinstance(decide_all(reports, is_stalled=True)[0], Wait)


def test_deferred_member_starts_after_an_empty_one_and_keeps_its_disk():
    reports = [build_report("a", 2, is_deferred=True), build_report("b"), build_report("c", 5, MemberState.VOTER)]
    first, second, _ = decide_all(reports)
    assert isinstance(first, Wait) and second == StartEmpty("c")
    reports[1].state = MemberState.STARTING
    assert decide_all(reports, is_stalled=True)[0] == StartFromDisk()


@pytest.mark.parametrize("servers", ["abc", "abcde"])
def test_longest_log_starts_whichever_members_are_deferred(servers):
    disks = [(None, False), (None, True), (2, False), (2, True), (ACKNOWLEDGED_INDEX, True)]
    for states in itertools.product(disks, repeat=len(servers) - 1):
        # A member with a shorter log is running already.
        reports = [build_report(servers[0], 1, MemberState.STARTING)]
        for server, (index, is_deferred) in zip(servers[1:], states, strict=True):
            reports.append(build_report(server, index, is_deferred=is_deferred))
        for _ in servers:
            for report, decision in zip(reports, decide_all(reports, servers), strict=True):
                if report.state is MemberState.WAITING and not isinstance(decision, Wait):
                    report.state = MemberState.STARTING
        started = [report.position for report in reports if report.state is MemberState.STARTING]
        assert len(started) == compute_quorum(len(servers))
        assert max(started) == max(report.position for report in reports)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (build_report("a", 5, MemberState.STARTING), build_report("b", 2, MemberState.VOTER)),
        (build_report("b", 5, MemberState.VOTER), build_report("a", 5, MemberState.VOTER)),
        (build_report("a", 2, MemberState.VOTER), build_report("b", 5, MemberState.LEARNER)),
    ],
)
def test_exactly_one_running_member_prevails_in_a_membership_conflict(first, second):
    damaged = build_report("c", 9, is_damaged=True)
    assert find_preferred_member(first, [second, damaged]) is None
    assert find_preferred_member(second, [first, damaged]) is first


@pytest.mark.parametrize(
    ("old", "new", "voting", "voter_count", "is_safe"),
    [
        ("abc", "abd", "abc", 3, True),
        ("abc", "abd", "abc", 4, False),
        ("abc", "ade", "abc", 3, False),
        ("abc", "abd", "ac", 3, False),
        ("abcde", "abc", "abc", 5, True),
    ],
)
def test_member_change_must_leave_a_working_quorum(old, new, voting, voter_count, is_safe):
    def build_spec(names):
        servers = (ServerSpec(name=name, site="site", rack=name, host=name, roles=(NodeKind.ETCD,)) for name in names)
        return ClusterSpec(name="test", servers=tuple(servers))

    assert (explain_unsafe_member_change(build_spec(old), build_spec(new), voting, voter_count) is None) == is_safe


def test_learner_without_a_log_does_not_block_a_damaged_voter():
    async def fetch_json(_url, response_type, _timeout_s):
        return msgspec.json.decode(b"null", type=response_type)

    list_members = partial(RpcClient.list_peer_members, SimpleNamespace(_fetch_json=fetch_json))
    store = SimpleNamespace(rpc=SimpleNamespace(list_peer_members=list_members))
    assert asyncio.run(lacks_running_voters(store, ["learner"]))
    others = [build_report("b", 0, MemberState.STARTING), build_report("c", 0, MemberState.VOTER)]
    assert decide_start(build_report("a", 9, is_damaged=True), others, "abc", is_stalled=True) == StartEmpty("c")
    others = [build_report("a", 9, is_damaged=True), others[1]]
    assert decide_start(build_report("b", 0), others, "abc") == StartEmpty("c")
