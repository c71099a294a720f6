"""The etcd members, backups, and the operator's override of a blocked cold start."""

import asyncio

from fastapi import APIRouter, Request, Response

from runctl.api.errors import BadInputError, CommandRefusedError, NotFoundError, OutcomeUnknownError, TooLargeError
from runctl.api.schemas.store import MAX_RESTORED_BYTES, RecoverStoreRequest, RestoreRequest, RestoreResult, StoreMember
from runctl.api_server.auth import ConfirmedExpert, Expert, Viewer
from runctl.api_server.checkpoint_handover import plan_restore_alarms
from runctl.api_server.commands import MAX_ATTEMPT_COUNT, SLOW_COMMAND_TIMEOUT_S
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.generation_conflicts import plan_renumbering
from runctl.api_server.peer_token_check import confirm_token_with_peers
from runctl.api_server.store_guard import StoreGuard
from runctl.api_server.store_restore import decode_restored_values, plan_restore
from runctl.api_server.token_registry import TokenRegistry
from runctl.etcd.addresses import get_supervisor_address, list_member_servers
from runctl.etcd.backup import Backup, encode_backup
from runctl.etcd.cold_start import list_unelectable_holders
from runctl.etcd.format import FORMAT_VERSION
from runctl.etcd.keys import ROOT_PREFIX, SPEC
from runctl.etcd.members import REPORT_TIMEOUT_S, fetch_member_reports
from runctl.etcd.migration import migrate_backup
from runctl.etcd.shift_tables import CONFIGS
from runctl.etcd.store import LIST_TIMEOUT_S, Outcome, StoreUnavailableError, Transaction, compute_prefix_end
from runctl.model.formats import UnsupportedFormatError, check_format_version
from runctl.model.formatting import format_count
from runctl.model.health import format_names
from runctl.model.spec import compute_quorum
from runctl.model.ticks import floor_to_grid
from runctl.protocol.store_members import MemberState, SkipAbsentAgents, SkipAbsentMembers

router = APIRouter()
SERVICES = [StoreGuard]


@router.get("/store/members")
async def list_store_members(context: Context, _: Viewer) -> list[StoreMember]:
    """List the etcd members. This works without a quorum."""
    servers = list_member_servers(context.spec)
    members = {server.name: StoreMember(server=server.name, state="unreachable") for server in servers}
    for report in await fetch_member_reports(context.peers, servers):
        members[report.server] = StoreMember.model_validate(report)
        members[report.server].is_leader = report.server == context.store.get_leader_server()
    return list(members.values())


@router.post("/store/recover")
async def recover_store(
    context: Context, principal: Expert, request: RecoverStoreRequest, http_request: Request
) -> list[StoreMember]:
    """Let a cold start or a recovery go on without servers that will not return."""
    try:
        await context.get_service(TokenRegistry).confirm_principal(principal)
    except StoreUnavailableError:
        await confirm_token_with_peers(context, http_request.headers["authorization"])
    servers = {server.name: server for server in list_member_servers(context.spec)}
    reports = await fetch_member_reports(context.peers, servers.values())
    if any(report.has_leader for report in reports) and await _skip_absent_agents(context, request.absent_servers):
        message = f"recovered etcd without the configuration of {format_names(request.absent_servers)}"
        await context.record_event(principal.name, "store_started", message)
        return await list_store_members(context, principal)
    awaited_servers = {name for report in reports for name in report.awaited_servers}
    for name in request.absent_servers:
        if name not in context.spec.servers_by_name.keys() | awaited_servers:
            raise NotFoundError.from_name("server", name, context.spec.servers_by_name)
    absent_servers = sorted(servers.keys() - {report.server for report in reports} | awaited_servers)
    if len(reports) < compute_quorum(len(servers)):
        raise CommandRefusedError(
            f"only {len(reports)} of {len(servers)} etcd servers answer; start a majority, even with empty disks"
        )
    if not absent_servers and (holders := list_unelectable_holders(reports)):
        absent_servers = holders
    elif any(report.has_leader for report in reports) or all(
        report.state is not MemberState.WAITING for report in reports
    ):
        raise CommandRefusedError("no etcd member is waiting for an absent one; see `runctl store status`")
    if set(request.absent_servers) != set(absent_servers):
        raise CommandRefusedError(f"name exactly the absent servers: {' '.join(absent_servers) or 'none'}")
    for report in reports:
        address = get_supervisor_address(servers[report.server])
        await context.peers.call(address, SkipAbsentMembers(absent_servers), REPORT_TIMEOUT_S)
    await context.store.get_keys([], SLOW_COMMAND_TIMEOUT_S)
    await context.record_event(principal.name, "store_started", f"started etcd without {format_names(absent_servers)}")
    return await list_store_members(context, principal)


async def _skip_absent_agents(context: ApiContext, servers: list[str]) -> bool:
    """Return False if the recovery of an older store is not waiting for any agent."""
    return (await context.controller.call(SkipAbsentAgents(servers))).was_waiting


@router.get("/store/backup", response_class=Response)
async def get_backup(context: Context, _: ConfirmedExpert) -> Response:
    """Return a backup file with every key at one revision."""
    prefix_end = compute_prefix_end(ROOT_PREFIX)
    tick = floor_to_grid(context.clock.get_present_tick() or 0, context.spec.grid_ticks)
    entries, revision = await context.get_service(StoreGuard).read_verified(
        lambda: context.store.get_range(ROOT_PREFIX, prefix_end, timeout_s=LIST_TIMEOUT_S)
    )
    values = {key: value.decode() for key, value, _ in entries if value is not None}
    backup = Backup(cluster=context.spec.name, revision=revision, tick=tick, values=values)
    return Response(await asyncio.to_thread(encode_backup, backup), media_type="application/gzip")


@router.post("/store/restore")
async def restore_keys(context: Context, principal: ConfirmedExpert, request: RestoreRequest) -> RestoreResult:
    """Add the records of one page of a backup that the store lacks. Repeating the request changes nothing."""
    if request.cluster != context.spec.name:
        raise CommandRefusedError(f"the backup is of cluster {request.cluster!r}, and this is {context.spec.name!r}")
    try:
        check_format_version(request.format_version, FORMAT_VERSION, "the backup")
        if sum(len((key + value).encode()) for key, value in request.values.items()) > MAX_RESTORED_BYTES:
            raise TooLargeError(f"the keys and values of one request exceed the limit of {MAX_RESTORED_BYTES} bytes")
        records = decode_restored_values(migrate_backup(request.values))
    except (UnsupportedFormatError, ValueError) as error:
        raise BadInputError(str(error)) from error
    guard = context.get_service(StoreGuard)
    configs = [record for table, record in records.values() if table is CONFIGS]
    for _ in range(MAX_ATTEMPT_COUNT):
        # Before the recovery, an open run is absent from the store, and would be added as one that has ended.
        await guard.verify_store()
        renumbering = await plan_renumbering(context.store, configs, request.tick, principal.name)
        if renumbering and not request.dry_run:
            if (await guard.commit_verified(renumbering)).outcome is not Outcome.APPLIED:
                continue
            message = "raised this installation's configuration generations above those of a backup"
            await context.record_event(principal.name, "generations_renumbered", message)
        transaction, result = await plan_restore(
            context.store, records, request.tick, context.spec, context.read_cluster_time()
        )
        if request.dry_run or not transaction.puts:
            return result
        if SPEC.prefix in records:
            alarms = await plan_restore_alarms(context, records[SPEC.prefix][1], request.tick)
            transaction = Transaction({**transaction.compares, **alarms.compares}, {**transaction.puts, **alarms.puts})
        if (await guard.commit_verified(transaction)).outcome is Outcome.APPLIED:
            message = f"restored {format_count(result.restored_key_count, 'key')} from a backup"
            if moves := [f"{item.kind} {item.backup_number} as {item.number}" for item in result.renumbered]:
                message += f", with {format_names(moves)}"
            await context.record_event(principal.name, "store_restored", message)
            return result
    raise OutcomeUnknownError(f"etcd did not confirm the restored keys in {MAX_ATTEMPT_COUNT} attempts")
