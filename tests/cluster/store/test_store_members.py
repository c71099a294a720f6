"""The lifecycle of real etcd members: first boot, rejoining, cold starts and maintenance."""

import asyncio
import itertools
import os
import random
import socket
from contextlib import closing

import psutil
import pytest

from runctl.etcd.addresses import get_client_address, get_supervisor_address
from runctl.etcd.format import FORMAT
from runctl.etcd.keys import SPEC
from runctl.etcd.members import REPORT_TIMEOUT_S, change_membership, list_members
from runctl.etcd.requests import RECEIPT_PREFIX
from runctl.etcd.rpc import Response, StatusResponse
from runctl.etcd.store import MAX_TRANSACTION_BYTES, Outcome, Transaction
from runctl.etcd_supervisor.binary import (
    DEFRAGMENTATION_FAULT,
    list_known_faults,
    read_etcd_version,
    resolve_etcd_binary,
)
from runctl.etcd_supervisor.daemon import ELECTION_STALL_TIMEOUT_S
from runctl.etcd_supervisor.maintenance import NOSPACE_ALARM
from runctl.etcd_supervisor.process import PID_FILE
from runctl.etcd_supervisor.wal import (
    ENTRY_RECORD_PREFIX,
    FRAME_HEADER,
    _iterate_records,
    read_cluster_id,
    read_log_position,
    read_member_id,
)
from runctl.node.credentials import RotationPhase, rotate_credentials
from runctl.node.spec_codec import pack_spec
from runctl.protocol.processes import PackedSpec
from runctl.protocol.store_members import MemberState, RaftPosition, SkipAbsentMembers
from runctl.sim.bench.chaos.resources import MAX_MEMORY_GROWTH_BYTES, MAX_RETAINED_ENTRY_COUNT, read_snapshot_index
from runctl.transport.connection import Router
from runctl.transport.peers import PeerPool
from tests.support.etcd_cluster import (
    WAIT_TIMEOUT_S,
    EtcdCluster,
    has_exited,
    poll_until,
    put_value,
    read_value,
    run_with_store,
)
from tests.support.waiting import wait_until

HARD_STATE_RECORD_PREFIX = b"\x08\x03"


async def get_voter_ids(store):
    return {member.name: member.id for member in await list_members(store) if not member.is_learner}


def count_small_databases(store, min_revision):
    """The monitor's statuses are up to a second old, so one below `min_revision` may precede the database's growth."""
    statuses = store.monitor.get_statuses().values()
    return sum(status.header.revision >= min_revision and status.db_size < 2**21 for status in statuses)


async def wait_until_blocked(etcd, servers, absent_server):
    await etcd.wait_for_reports(
        servers, lambda report: report.state is MemberState.WAITING and f"for {absent_server}, which" in report.reason
    )


async def apply_members(etcd, store, servers):
    etcd.declare_members(servers)
    await put_value(store, SPEC.build_key(), SPEC.encode(etcd.spec))


def test_first_boot_waits_for_every_member(tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        etcd.start_members("s3", "s1")
        asyncio.run(wait_until_blocked(etcd, ["s1", "s3"], "s2"))
        etcd.start_members("s2")
        asyncio.run(etcd.wait_for_voters())
        assert len({read_cluster_id(etcd.get_data_directory(server)) for server in etcd.servers}) == 1


@pytest.mark.parametrize("fault", ["wipe_disk", "roll_back_disk"])
def test_member_with_bad_disk_rejoins_under_a_new_id(etcd, fault):
    @run_with_store(etcd)
    async def check_rejoin(store):
        old_ids = await get_voter_ids(store)
        etcd.snapshot_disk("s2")
        await put_value(store, "/key", b"acknowledged")
        etcd.kill_members("s2")
        getattr(etcd, fault)("s2")
        etcd.start_members("s2")
        await etcd.wait_for_voters()
        new_ids = await get_voter_ids(store)
        assert [server for server in etcd.servers if new_ids[server] != old_ids[server]] == ["s2"]
        # Only s2 keeps its disk, so the value survives only if s2 had caught up.
        etcd.kill_members(*etcd.servers)
        etcd.wipe_disk("s1")
        etcd.wipe_disk("s3")
        etcd.start_members(*etcd.servers)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged"


@pytest.mark.parametrize("fault", ["wipe_disk", "roll_back_disk"])
def test_member_with_bad_disk_forms_no_quorum_with_a_lagging_member(etcd, fault):
    @run_with_store(etcd)
    async def check_write_survives(store):
        etcd.kill_members("s1")
        etcd.snapshot_disk("s2")
        await put_value(store, "/key", b"acknowledged by s2 and s3")
        etcd.kill_members("s2", "s3")
        getattr(etcd, fault)("s2")
        etcd.start_members("s1", "s2")
        await wait_until_blocked(etcd, ["s1", "s2"], "s3")
        assert (await store.commit(Transaction({"/key": 0}, {"/key": b"conflict"}), 1.5)).outcome is Outcome.UNKNOWN
        etcd.start_members("s3")
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged by s2 and s3"


def test_member_with_older_disk_does_not_replace_a_frozen_etcd_whose_supervisor_answers(etcd):
    @run_with_store(etcd)
    async def check_write_survives(store):
        etcd.snapshot_disk("s2")
        await put_value(store, "/key", b"acknowledged")
        etcd.get_etcd_process("s3").suspend()
        etcd.kill_members("s2")
        etcd.roll_back_disk("s2")
        etcd.start_members("s2")
        await etcd.wait_for_reports(["s2"], lambda report: "/members did not answer" in report.reason)
        etcd.get_etcd_process("s3").resume()
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged"


@pytest.mark.parametrize("delay_s", [0.0, 0.12, 0.2])
def test_cold_start_after_a_blackout_in_the_middle_of_a_rejoin(etcd, delay_s):
    @run_with_store(etcd)
    async def check_cold_start(store):
        await put_value(store, "/key", b"acknowledged")
        etcd.kill_members("s3")
        etcd.start_members("s3")
        await etcd.wait_for_reports(["s3"], lambda report: report.state is not MemberState.WAITING)
        await asyncio.sleep(delay_s)
        etcd.kill_members(*etcd.servers)
        etcd.start_members(*etcd.servers)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged"
        assert sorted(await get_voter_ids(store)) == etcd.servers


def test_cold_start_of_five_members_tolerates_an_absent_one_and_an_older_disk(start_etcd):
    etcd = start_etcd(5)

    @run_with_store(etcd)
    async def check_write_survives(store):
        etcd.snapshot_disk("s3")
        etcd.kill_members("s4", "s5")
        await put_value(store, "/key", b"acknowledged by s1, s2 and s3")
        etcd.kill_members("s1", "s2", "s3")
        etcd.roll_back_disk("s3")
        etcd.start_members("s5", "s4", "s3", "s1")
        await etcd.wait_for_voters("s1", "s3", "s4", "s5")
        assert await read_value(store, "/key") == b"acknowledged by s1, s2 and s3"


def test_cold_start_keeps_the_largest_transaction_and_replaces_a_corrupt_log(etcd):
    @run_with_store(etcd)
    async def check_cold_start(store):
        value = random.randbytes(MAX_TRANSACTION_BYTES // 4 - 10)
        transaction = Transaction({"/key": 0}, dict.fromkeys(["/key", "/key2", "/key3", "/key4"], value))
        assert (await store.commit(transaction, WAIT_TIMEOUT_S)).outcome is Outcome.APPLIED
        await put_value(store, "/later", b"1")
        etcd.kill_members(*etcd.servers)
        with next(etcd.get_data_directory("s3").glob("member/wal/*.wal")).open("r+b") as log_file:
            log_file.seek(2**20)
            log_file.write(b"corrupt")
        etcd.start_members(*etcd.servers)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == value


def test_operator_can_skip_an_absent_member(etcd):
    @run_with_store(etcd)
    async def check_skip(store):
        await put_value(store, "/key", b"1")
        etcd.kill_members(*etcd.servers)
        etcd.start_members("s1", "s2")
        await wait_until_blocked(etcd, ["s1", "s2"], "s3")
        with closing(PeerPool(etcd.build_context().network)) as peers:
            for server in etcd.spec.servers[:2]:
                await peers.call(get_supervisor_address(server), SkipAbsentMembers(["s3"]), WAIT_TIMEOUT_S)
        assert await read_value(store, "/key") == b"1"


def test_killed_etcd_restarts_in_place_while_another_member_is_down(etcd):
    @run_with_store(etcd)
    async def check_restart(store):
        etcd.kill_members("s1")
        await put_value(store, "/key", b"1")
        etcd.get_etcd_process("s2").kill()
        await poll_until(lambda: store.get_leader_server() is None)
        assert await read_value(store, "/key") == b"1"


def test_members_follow_the_declared_roles(etcd):
    @run_with_store(etcd)
    async def check_membership(store):
        for added, removed in (("s4", "s1"), ("s5", "s2")):
            await apply_members(etcd, store, [server for server in [*etcd.servers, added] if server != removed])
            etcd.kill_members(removed)
            etcd.start_members(added)
            await etcd.wait_for_voters()

        async def has_declared_voters():
            return sorted(await get_voter_ids(store)) == ["s3", "s4", "s5"]

        await poll_until(has_declared_voters)
        await poll_until(lambda: store.list_voting_servers() == ["s3", "s4", "s5"])
        etcd.kill_members("s3")
        assert SPEC.decode(await read_value(store, SPEC.build_key())) == etcd.spec


@pytest.mark.parametrize("source", ["new_member", "agent"])
def test_restarted_member_learns_of_a_replacement_without_a_quorum(etcd, source):
    @run_with_store(etcd)
    async def check_quorum(store):
        await put_value(store, "/key", b"acknowledged")
        etcd.kill_members("s1", "s3")
        etcd.start_members("s1")
        await wait_until_blocked(etcd, ["s1"], "s3")
        agent_address = etcd.spec.nodes_by_name["agent-s3"].address
        etcd.declare_members(["s1", "s2", "s4"])
        if source == "agent":
            router = Router()
            router.handle_unrouted = lambda *_: PackedSpec(pack_spec(etcd.spec))
            with closing(await etcd.build_context().network.listen(agent_address, router)):
                await wait_until_blocked(etcd, ["s1"], "s4")
        etcd.start_members("s4")
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged"


def test_new_member_removes_a_stopped_undeclared_voter_before_it_votes(etcd):
    @run_with_store(etcd)
    async def check_quorum(store):
        # Their etcd processes keep running, without the leader's periodic removal of undeclared members.
        for server in etcd.servers:
            etcd.get_supervisor(server).suspend()
        await apply_members(etcd, store, ["s2", "s3", "s4"])
        etcd.kill_members("s1")
        etcd.start_members("s4")
        await etcd.wait_for_voters("s4")
        etcd.kill_members("s2")
        await put_value(store, "/key", b"acknowledged by s3 and s4")


@pytest.mark.parametrize("are_reports_late", [False, True])
def test_declared_members_regain_a_quorum_that_counts_a_killed_undeclared_voter(start_etcd, are_reports_late):
    etcd = start_etcd(4)

    async def delay_report_and_detect_leader(store):
        etcd.get_supervisor("s4").suspend()
        await asyncio.sleep(2 * REPORT_TIMEOUT_S)
        etcd.get_supervisor("s4").resume()
        await asyncio.sleep(ELECTION_STALL_TIMEOUT_S / 2)
        return store.get_leader_server()

    @run_with_store(etcd)
    async def check_recovery(store):
        await apply_members(etcd, store, ["s2", "s3", "s4"])
        assert await store.count_voters() == 4
        etcd.kill_members("s1", "s2")
        etcd.start_members("s2")
        if are_reports_late:
            await poll_until(lambda: delay_report_and_detect_leader(store))
        await etcd.wait_for_voters()
        etcd.kill_members("s3")
        await put_value(store, "/key", b"acknowledged by s2 and s4")


def test_credentials_rotate_one_member_at_a_time(etcd):
    for phase in RotationPhase:

        @run_with_store(etcd)
        async def check_phase(store_of_previous_phase, phase=phase):
            rotate_credentials(etcd.directory / "credentials", etcd.spec, phase)
            for server in etcd.servers:
                etcd.kill_members(server)
                etcd.start_members(server)
                await etcd.wait_for_voters()
                await put_value(store_of_previous_phase, "/key", server.encode())
            assert await read_value(store_of_previous_phase, "/key") == b"s3"


def test_database_size_levels_off_and_receipts_expire(start_etcd):
    quota_bytes = 16 * 2**20
    etcd = start_etcd(history_retention_s=1, min_unused_bytes=2**20, quota_bytes=quota_bytes, receipt_retention_s=1)

    @run_with_store(etcd)
    async def check_size(store):
        value = random.randbytes(2**17)
        for _ in range(3 * quota_bytes // len(value)):
            revision = await put_value(store, "/key", value)
        await poll_until(lambda: count_small_databases(store, revision) == 3)

        async def have_receipts_expired():
            return not any(entry.value for entry in (await store.get_keys(receipt_keys, WAIT_TIMEOUT_S)).entries)

        receipt_keys = store.list_receipt_keys()
        assert [key.startswith(RECEIPT_PREFIX) for key in receipt_keys] == [True]
        await poll_until(have_receipts_expired)
        await put_value(store, "/key", b"after the expiry")


def test_etcd_with_the_defragmentation_fault_is_stopped_for_it_and_keeps_its_member_id(start_etcd):
    etcd = start_etcd(history_retention_s=1, min_unused_bytes=2**20)
    pids = {server: etcd.get_etcd_process(server).pid for server in etcd.servers}
    member_ids = [read_member_id(etcd.get_data_directory(server)) for server in etcd.servers]
    has_fault = DEFRAGMENTATION_FAULT in list_known_faults(read_etcd_version(resolve_etcd_binary()))

    def have_expected_processes():
        return [psutil.pid_exists(pid) for pid in pids.values()] == 3 * [not has_fault]

    @run_with_store(etcd)
    async def fragment_database(store):
        for value in (*(random.randbytes(2**18) for _ in range(32)), b"last"):
            revision = await put_value(store, "/key", value)

        async def have_all_shrunk():
            # Only a write updates the size in use.
            await put_value(store, "/other", b"")
            # The size follows etcd's batched commits, so it can also be small just after `revision`.
            return have_expected_processes() and count_small_databases(store, revision) == 3

        await poll_until(have_all_shrunk)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"last"

    assert have_expected_processes()
    assert [read_member_id(etcd.get_data_directory(server)) for server in etcd.servers] == member_ids


def test_store_accepts_writes_again_after_history_has_filled_its_quota(start_etcd):
    quota_bytes = 2 * 2**20
    etcd = start_etcd(history_retention_s=3, min_unused_bytes=2**20, quota_bytes=quota_bytes)

    @run_with_store(etcd)
    async def exceed_quota(store):
        async def write_and_detect_alarm():
            await store.commit(Transaction({}, {"/key": random.randbytes(quota_bytes // 16)}), timeout_s=0.5)
            return any("NOSPACE" in str(status.errors) for status in store.monitor.get_statuses().values())

        await poll_until(write_and_detect_alarm)
        await put_value(store, "/key", bytes(quota_bytes // 3))
        assert await read_value(store, "/key") == bytes(quota_bytes // 3)


def test_space_alarm_of_a_member_that_has_rejoined_under_a_new_id_is_cleared(start_etcd):
    etcd = start_etcd()
    request = {"action": 1, "memberID": int(read_member_id(etcd.get_data_directory("s1"))), "alarm": NOSPACE_ALARM}
    etcd.kill_members("s1")

    @run_with_store(etcd)
    async def rejoin_with_alarm(store):
        # This is the alarm that s1 raises when it exceeds its quota.
        await store.call("Maintenance/Alarm", request, Response, WAIT_TIMEOUT_S)
        etcd.start_members("s1")
        await etcd.wait_for_voters()
        await put_value(store, "/key", b"after the alarm")


@pytest.mark.parametrize("wiped_count", [3, 4, 5])
def test_five_members_keep_the_store_unless_every_disk_is_wiped(start_etcd, wiped_count):
    etcd = start_etcd(5)

    @run_with_store(etcd)
    async def write_everywhere(store):
        revision = await put_value(store, "/key", b"kept")
        await poll_until(
            lambda: sum(item.header.revision >= revision for item in store.monitor.get_statuses().values()) == 5
        )

    etcd.kill_members(*etcd.servers)
    for server in etcd.servers[:wiped_count]:
        etcd.wipe_disk(server)
    etcd.start_members(*etcd.servers)

    @run_with_store(etcd)
    async def check_value(store):
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == (None if wiped_count == 5 else b"kept")


def test_memory_of_a_member_levels_off_once_it_retains_its_maximum_of_raft_entries(start_etcd):
    etcd = start_etcd(1, history_retention_s=1, min_unused_bytes=2**30)
    process, value = etcd.get_etcd_process("s1"), random.randbytes(2**14)
    snapshot_indexes, heap_sizes = [], []

    def record_usage():
        # The mapped database is left out, because its size follows the rate of the commits.
        heap_sizes.append((usage := process.memory_info()).rss - usage.shared)
        snapshot_indexes.append(read_snapshot_index(etcd.get_data_directory("s1")))

    @run_with_store(etcd)
    async def write_entries(store):
        record_usage()
        for _ in range(2):
            while read_snapshot_index(etcd.get_data_directory("s1")) < snapshot_indexes[-1] + MAX_RETAINED_ENTRY_COUNT:
                assert (await store.commit(Transaction({}, {"/key": value}), WAIT_TIMEOUT_S)).outcome is Outcome.APPLIED
            record_usage()

    warm_up_bytes, later_bytes = (after - before for before, after in itertools.pairwise(heap_sizes))
    assert warm_up_bytes > MAX_MEMORY_GROWTH_BYTES >= later_bytes


def test_log_position_matches_the_status_of_etcd(start_etcd):
    etcd = start_etcd(1)

    @run_with_store(etcd)
    async def check_position(store):
        await poll_until(lambda: read_value(store, FORMAT.build_key()))
        await put_value(store, "/key", bytes(300))
        status = await store.call("Maintenance/Status", {}, StatusResponse, WAIT_TIMEOUT_S)
        etcd.kill_members("s1")
        assert read_log_position(etcd.get_data_directory("s1")) == RaftPosition(status.raft_term, status.raft_index)
        assert str(read_cluster_id(etcd.get_data_directory("s1"))) == status.header.cluster_id


def test_etcd_exits_with_its_supervisor(start_etcd):
    etcd = start_etcd(1)
    process = etcd.get_etcd_process("s1")
    assert process.name() == "etcd"
    etcd.get_supervisor("s1").kill()
    asyncio.run(poll_until(lambda: has_exited(process)))


def test_supervisor_exits_if_its_port_is_taken(tmp_path, capfd):
    with EtcdCluster(tmp_path / "etcd", 1) as etcd, socket.create_server(get_client_address(etcd.spec.servers[0])):
        etcd.start_members("s1")
        assert etcd.get_supervisor("s1").wait(WAIT_TIMEOUT_S) == 1
    assert "Address already in use" in capfd.readouterr().err


def test_voter_with_a_corrupt_log_recovers_beside_a_learner_without_log_entries(etcd):
    @run_with_store(etcd)
    async def check_recovery(store):
        await etcd.wait_for_voters()
        for index in range(6):
            await put_value(store, f"/key{index}", value := random.randbytes(300_000))
        etcd.kill_members("s2")
        etcd.wipe_disk("s2")
        etcd.start_members("s2")
        directory = etcd.get_data_directory("s2")
        wait_until(lambda: list(directory.glob("member/wal*")), interval_s=0.001)
        # Its supervisor must not promote the learner.
        etcd.get_supervisor("s2").suspend()
        [log_path] = wait_until(lambda: list(directory.glob("member/wal/*.wal")))
        etcd.kill_members("s1", "s2")
        header_records = itertools.islice(_iterate_records(log_path.read_bytes()), 3)
        os.truncate(log_path, sum(FRAME_HEADER.size + len(record) + -len(record) % 8 for record in header_records))
        (directory / "member/snap/db").unlink()
        with next(etcd.get_data_directory("s1").glob("member/wal/*.wal")).open("r+b") as log_file:
            log_file.seek(2**20)
            log_file.write(b"corrupt")
        etcd.start_members("s1", "s2")
        await etcd.wait_for_voters()
        assert await read_value(store, "/key5") == value


def test_rejoining_member_keeps_its_old_id_while_a_survivors_report_times_out(etcd):
    """The survivor may still be writing to the old member, in which case a removal would stall etcd."""

    @run_with_store(etcd)
    async def _(store):
        old_ids = {member.id for member in await list_members(store)}
        etcd.kill_members("s1")
        await put_value(store, "/key", b"value")
        etcd.get_supervisor("s2").suspend()
        etcd.start_members("s1")
        await etcd.wait_for_reports(["s1"], lambda report: "old connections" in report.reason or report.has_leader)
        await asyncio.sleep(2 * REPORT_TIMEOUT_S)
        assert {member.id for member in await list_members(store)} == old_ids
        etcd.get_supervisor("s2").resume()
        await etcd.wait_for_voters()
        assert len(old_ids - {member.id for member in await list_members(store)}) == 1


def truncate_after_first_append(data_directory):
    """Leave the disk of a learner that lost power after the leader's first message, which holds at most 1 MiB."""
    [log_path] = data_directory.glob("member/wal/*.wal")
    size_bytes, has_entries = 0, False
    for record in _iterate_records(log_path.read_bytes()):
        size_bytes += FRAME_HEADER.size + len(record) + -len(record) % 8
        has_entries |= record[:2] == ENTRY_RECORD_PREFIX
        if has_entries and record[:2] == HARD_STATE_RECORD_PREFIX:
            break
    os.truncate(log_path, size_bytes)
    (data_directory / "member/snap/db").unlink()


@pytest.mark.parametrize(("fault", "killed_servers"), [("corrupt", ["s1", "s2"]), ("wipe", ["s1", "s2", "s3"])])
def test_voter_without_a_usable_log_recovers_beside_a_learner_with_outdated_member_ids(etcd, fault, killed_servers):
    @run_with_store(etcd)
    async def check_recovery(store):
        for index in range(6):
            await put_value(store, f"/key{index}", random.randbytes(300_000))
        # The first MiB of the log now names a member ID of s2 that has been removed.
        etcd.kill_members("s2")
        etcd.start_members("s2")
        await etcd.wait_for_voters()
        etcd.kill_members("s1")
        etcd.wipe_disk("s1")
        etcd.start_members("s1")
        learner_directory = etcd.get_data_directory("s1")
        wait_until(lambda: list(learner_directory.glob("member/wal*")), interval_s=0.001)
        # Its supervisor must not promote the learner.
        etcd.get_supervisor("s1").suspend()
        await put_value(store, "/key", b"acknowledged by s2 and s3")
        status = await store.call("Maintenance/Status", {}, StatusResponse, WAIT_TIMEOUT_S)
        await poll_until(lambda: read_log_position(learner_directory).index >= status.raft_index)
        etcd.kill_members(*killed_servers)
        truncate_after_first_append(learner_directory)
        if fault == "wipe":
            etcd.wipe_disk("s2")
        else:
            with next(etcd.get_data_directory("s2").glob("member/wal/*.wal")).open("r+b") as log_file:
                log_file.seek(2**20)
                log_file.write(b"corrupt")
        etcd.start_members(*killed_servers)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged by s2 and s3"


def test_wiped_voter_recovers_beside_a_member_that_was_removed_for_a_rejoin(etcd):
    @run_with_store(etcd)
    async def check_recovery(store):
        member_ids = await get_voter_ids(store)
        etcd.kill_members("s3")
        await put_value(store, "/key", b"before the removal")
        await change_membership(store, "remove", {"ID": int(member_ids["s3"])})
        await put_value(store, "/key", b"acknowledged by s1 and s2")
        etcd.kill_members("s1", "s2")
        etcd.wipe_disk("s2")
        etcd.wipe_disk("s3")
        etcd.start_members(*etcd.servers)
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"acknowledged by s1 and s2"


def test_lagging_voter_with_outdated_member_ids_neither_blocks_wiped_voters_nor_is_elected(start_etcd):
    etcd = start_etcd(5)

    @run_with_store(etcd)
    async def check_recovery(store):
        etcd.kill_members("s1")
        for server in ("s3", "s4"):
            etcd.kill_members(server)
            etcd.start_members(server)
            await etcd.wait_for_voters("s2", "s3", "s4", "s5")
        await put_value(store, "/key", b"only s5 keeps this")
        await put_value(store, "/later", b"1")
        status = await store.call("Maintenance/Status", {}, StatusResponse, WAIT_TIMEOUT_S)
        await poll_until(lambda: read_log_position(etcd.get_data_directory("s5")).index >= status.raft_index)
        etcd.kill_members("s2", "s3", "s4")
        for server in ("s2", "s3", "s4"):
            etcd.wipe_disk(server)
        await etcd.wait_for_reports(["s5"], lambda report: not report.has_leader)
        etcd.start_members("s1", "s2", "s3", "s4")
        await etcd.wait_for_voters()
        assert await read_value(store, "/key") == b"only s5 keeps this"


def test_operator_replaces_a_store_whose_only_disk_is_that_of_a_lagging_learner(etcd):
    @run_with_store(etcd)
    async def check_recovery(store):
        for index in range(6):
            await put_value(store, f"/key{index}", random.randbytes(300_000))
        etcd.kill_members("s1")
        etcd.start_members("s1")
        await etcd.wait_for_voters()
        etcd.kill_members(*etcd.servers)
        truncate_after_first_append(etcd.get_data_directory("s1"))
        old_cluster_id = read_cluster_id(etcd.get_data_directory("s1"))
        etcd.wipe_disk("s2")
        etcd.wipe_disk("s3")
        etcd.start_members(*etcd.servers)
        await etcd.wait_for_reports(["s1"], lambda report: "`runctl store recover s1`" in report.reason)
        with closing(PeerPool(etcd.build_context().network)) as peers:
            for server in etcd.spec.servers:
                await peers.call(get_supervisor_address(server), SkipAbsentMembers(["s1"]), WAIT_TIMEOUT_S)
        await etcd.wait_for_voters()
        await put_value(store, "/key", b"in the new store")
        assert read_cluster_id(etcd.get_data_directory("s1").with_suffix(".previous")) == old_cluster_id


def test_operator_replaces_a_store_whose_only_disk_lists_mostly_replaced_members(etcd):
    @run_with_store(etcd)
    async def replace_members(store):
        async def has_only_declared_voters():
            return (await get_voter_ids(store)).keys() == set(etcd.servers)

        etcd.snapshot_disk("s1")
        for old_server, new_server in (("s2", "s4"), ("s3", "s5")):
            await apply_members(etcd, store, [*(server for server in etcd.servers if server != old_server), new_server])
            etcd.start_members(new_server)
            await etcd.wait_for_voters(new_server)
            etcd.kill_members(old_server)
            await poll_until(has_only_declared_voters)

    async def recover_store():
        await etcd.wait_for_reports(["s1"], lambda report: "`runctl store recover s1`" in report.reason)
        with closing(PeerPool(etcd.build_context().network)) as peers:
            for server in etcd.spec.servers:
                await peers.call(get_supervisor_address(server), SkipAbsentMembers(["s1"]), WAIT_TIMEOUT_S)
        await etcd.wait_for_voters()

    etcd.kill_members(*etcd.servers)
    etcd.roll_back_disk("s1")
    etcd.wipe_disk("s4")
    etcd.wipe_disk("s5")
    etcd.start_members(*etcd.servers)
    asyncio.run(recover_store())


def suspend_supervisor_after_start(etcd, server):
    """Suspend it before etcd has opened its log, so that it cannot promote the learner."""
    wait_until((etcd.get_data_directory(server).parent / PID_FILE).exists, WAIT_TIMEOUT_S, interval_s=0.001)
    etcd.get_supervisor(server).suspend()


@pytest.mark.parametrize(("member_count", "fault"), [(3, "restart"), (3, "wipe"), (5, "absent")])
def test_quorum_returns_when_the_leader_fails_beside_a_running_learner(start_etcd, member_count, fault):
    etcd = start_etcd(member_count)

    @run_with_store(etcd)
    async def check_recovery(store):
        await put_value(store, "/key", b"acknowledged")
        learner = next(server for server in etcd.servers if server != store.get_leader_server())
        etcd.kill_members(learner)
        etcd.wipe_disk(learner)
        etcd.start_members(learner)
        await asyncio.to_thread(suspend_supervisor_after_start, etcd, learner)
        await poll_until(lambda: any(status.is_learner for status in store.monitor.get_statuses().values()))
        leader = await poll_until(store.get_leader_server)
        # With five members, a second voter must fail to end the quorum.
        followers = [server for server in etcd.servers if server not in (leader, learner)]
        failed_servers = [leader, *followers[: member_count // 2 - 1]]
        etcd.kill_members(*failed_servers)
        if fault == "wipe":
            etcd.wipe_disk(leader)
        etcd.get_supervisor(learner).resume()
        absent_servers = [leader] if fault == "absent" else []
        etcd.start_members(*(server for server in failed_servers if server not in absent_servers))
        await etcd.wait_for_voters(*(server for server in etcd.servers if server not in absent_servers))
        assert await read_value(store, "/key") == b"acknowledged"
