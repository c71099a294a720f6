"""Applying the configuration file, and its history."""

import asyncio
import dataclasses
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

from fastapi import APIRouter
from msgspec.structs import replace

from runctl.api.errors import CommandRefusedError, NotFoundError, TooLargeError, UnavailableError
from runctl.api.schemas.config import ApplyRequest, ApplyResult, ConfigText, ConfigVersion, RollbackRequest
from runctl.api.schemas.tokens import Principal
from runctl.api_server.auth import ConfirmedOperator, Expert, Viewer
from runctl.api_server.capacity_check import list_capacity_hazards
from runctl.api_server.commands import Decision, commit_command
from runctl.api_server.context import ApiContext, Context
from runctl.api_server.control_commands import read_control_for_change
from runctl.api_server.error_translation import describe_store_outage
from runctl.api_server.locks import check_all_control_locks, check_control_lock
from runctl.api_server.retained_daemons import list_unsafe_removals
from runctl.api_server.run_registry import read_snapshot
from runctl.api_server.store_guard import StoreGuard
from runctl.config import ConfigError, load_config
from runctl.config.changes import (
    describe_changes,
    is_truncated_copy,
    list_affected_partitions,
    list_removed_data_nodes,
    list_unsafe_changes,
)
from runctl.etcd.addresses import list_member_servers
from runctl.etcd.keys import DIRECTIVES, SLOTS, SPEC
from runctl.etcd.members import explain_unsafe_member_change
from runctl.etcd.process_tables import RESTART
from runctl.etcd.shift_tables import CONFIG_FILES, CONFIGS, ConfigRecord, SlotCountChange
from runctl.etcd.store import MAX_TRANSACTION_BYTES, StoreUnavailableError, Transaction
from runctl.model.cells import assign_cells
from runctl.model.control import ControlRecord
from runctl.model.departures import extend_departures
from runctl.model.directives import Directives
from runctl.model.formatting import format_bytes, format_count
from runctl.model.gaps import GapReason
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ClusterSpec, NodeSpec
from runctl.model.ticks import MIN_TICK, Tick, ceil_to_grid
from runctl.model.trigger_streams import assign_trigger_streams
from runctl.protocol.maintenance import DrainState, GetDrainStatus
from runctl.protocol.queries import GetSlots
from runctl.runs.change import ControlChange
from runctl.runs.spec_change import SavedTicks, apply_spec_change
from runctl.runs.uptime import count_module_slots
from runctl.transport.errors import UnreachableError

router = APIRouter()


@router.get("/config")
async def get_config(context: Context, _: ConfirmedOperator, generation: int | None = None) -> ConfigText:
    """Return an applied file. Viewers may not read it, because process environments can hold secrets."""
    return await context.get_service(StoreGuard).read_verified(lambda: _read_config(context, generation))


async def _read_config(context: ApiContext, generation: int | None) -> ConfigText:
    if generation is None:
        entries = (await context.store.get_range(CONFIGS.prefix, CONFIGS.prefix_end, limit=1, descending=True)).entries
        if not entries:
            raise CommandRefusedError("no configuration has been applied; use `runctl apply -f FILE`")
        generation = int(CONFIGS.split_key(entries[0].key)[0])
    if not (text := await _read_text(context, generation)):
        raise NotFoundError(f"unknown generation {generation}; `runctl config history` lists them")
    return ConfigText(generation=generation, text=text)


@router.get("/config/versions")
async def list_config_versions(context: Context, _: Viewer) -> list[ConfigVersion]:
    """List the applied generations and their changes."""
    guard = context.get_service(StoreGuard)
    entries = (await guard.read_verified(lambda: context.store.get_range(CONFIGS.prefix, CONFIGS.prefix_end))).entries
    return [ConfigVersion.model_validate(CONFIGS.decode(entry.value)) for entry in entries if entry.value]


@router.post("/config")
async def apply_config(context: Context, principal: Expert, request: ApplyRequest) -> ApplyResult:
    """Validate a file and make it the declared state, as a whole or not at all."""
    spec = await asyncio.to_thread(load_config, request.text, request.filename)
    return await _commit_apply(context, principal, request, lambda: _plan_apply(context, principal, request, spec))


@router.post("/config/rollback")
async def roll_back_config(context: Context, principal: Expert, request: RollbackRequest) -> ApplyResult:
    """Apply the file of an earlier generation, as a new one. It needs `generation` or `expected_generation`."""

    async def plan_rollback() -> Decision[ApplyResult]:
        current, revision = await context.read_record(SPEC)
        _check_generation(current, request.expected_generation)
        if not (generation := request.generation or (current.generation - 1 if current else 0)):
            raise CommandRefusedError("there is no earlier generation; see `runctl config history`")
        if not (request.generation or request.expected_generation or request.dry_run):
            raise CommandRefusedError(await _describe_unconfirmed_rollback(context, generation + 1))
        text = (await _read_config(context, generation)).text
        apply = ApplyRequest(text=text, filename=f"generation {generation}", dry_run=request.dry_run)
        spec = await asyncio.to_thread(load_config, text, apply.filename)
        decision = await _plan_apply(context, principal, apply, spec, may_be_truncated=False)
        return dataclasses.replace(decision, compares={**decision.compares, SPEC.build_key(): revision})

    return await _commit_apply(context, principal, request, plan_rollback)


async def _describe_unconfirmed_rollback(context: ApiContext, current_generation: int) -> str:
    """Someone else may have applied a generation since the operator last looked, and it would be the one undone."""
    record, _ = await context.read_record(CONFIGS, current_generation)
    origin = f", in which {record.operator} changed: {_summarize_changes(record.changes)}" if record else ""
    return (
        f"a rollback must name the generation that it undoes; the current one is {current_generation}{origin}; "
        f"to undo it, use `runctl config rollback --expect-generation {current_generation}`"
    )


def _summarize_changes(changes: Sequence[str]) -> str:
    summary = "; ".join(changes[:5])
    return f"{summary}; and {format_count(len(changes) - 5, 'more change')}" if len(changes) > 5 else summary


async def _commit_apply(
    context: ApiContext,
    principal: Principal,
    request: ApplyRequest | RollbackRequest,
    plan_apply: Callable[[], Awaitable[Decision[ApplyResult]]],
) -> ApplyResult:
    async def decide_apply() -> Decision[ApplyResult]:
        try:
            return await plan_apply()
        except StoreUnavailableError as error:
            raise UnavailableError(describe_store_outage(error)) from error
        except UnreachableError as error:
            raise UnavailableError(f"cannot check that the change is safe: {error}") from error

    if request.dry_run:
        return (await decide_apply()).response
    return await commit_command(context, principal, "config_applied", request, ApplyResult, decide_apply)


def _check_generation(spec: ClusterSpec | None, expected_generation: int | None) -> None:
    generation = spec.generation if spec else 0
    if expected_generation not in (None, generation):
        raise CommandRefusedError(
            f"the current generation is {generation}, not {expected_generation}; see `runctl config history`"
        )


async def _read_text(context: ApiContext, generation: int) -> str:
    compressed, _ = await context.read_record(CONFIG_FILES, generation)
    return zlib.decompress(compressed).decode("utf-8-sig") if compressed else ""


async def _plan_apply(
    context: ApiContext, principal: Principal, request: ApplyRequest, spec: ClusterSpec, may_be_truncated: bool = True
) -> Decision[ApplyResult]:
    old_spec, spec_revision = await context.read_record(SPEC)
    _check_generation(old_spec, request.expected_generation)
    changes = describe_changes(old_spec, spec)
    old_generation = old_spec.generation if old_spec else 0
    generation = old_generation + bool(changes)
    result = ApplyResult(
        generation=old_generation if request.dry_run else generation, changes=changes, dry_run=request.dry_run
    )
    compares = {SPEC.build_key(): spec_revision}
    # An equivalent file replaces the text of the current generation, so edited comments are kept.
    puts = {CONFIG_FILES.build_key(generation): CONFIG_FILES.encode(zlib.compress(request.text.encode()))}
    if not changes:
        if request.text.removeprefix("\ufeff") == await _read_text(context, generation):
            return Decision(result, None, compares)
        return Decision(result, None, compares | await check_all_control_locks(context, principal), puts)
    spec = assign_trigger_streams(spec, old_spec)
    cells = assign_cells(spec, old_spec.cells if old_spec else ())
    present_time = context.read_cluster_time()
    applied_time = max(present_time, old_spec.applied_time if old_spec else 0.0)
    spec = replace(spec, generation=generation, assigned_cells=cells, applied_time=applied_time)
    if old_spec:
        if may_be_truncated and is_truncated_copy(
            await _read_text(context, old_generation), old_spec, request.text, spec
        ):
            cause = "the file is a truncated copy of the applied one; if that is intended, end it with a comment line"
            raise ConfigError(request.filename, [(request.text.rstrip().count("\n") + 1, cause)])
        transaction, tick = await _plan_transition(context, principal, old_spec, spec)
        spec = replace(spec, departures=extend_departures(old_spec, spec, tick))
        compares.update(transaction.compares)
        puts.update(transaction.puts)
    record = ConfigRecord(generation=generation, time=present_time, operator=principal.name, changes=changes)
    if old_spec and (old_counts := count_module_slots(old_spec)) != count_module_slots(spec):
        record = replace(record, slot_count_change=SlotCountChange(_estimate_present_tick(context, spec), old_counts))
    puts |= {SPEC.build_key(): SPEC.encode(spec), CONFIGS.build_key(generation): CONFIGS.encode(record)}
    if sum(map(len, puts.values())) > MAX_TRANSACTION_BYTES // 2:
        raise TooLargeError(f"the resolved configuration exceeds {format_bytes(MAX_TRANSACTION_BYTES // 2)}")
    return Decision(result, f"applied generation {generation}: {_summarize_changes(changes)}", compares, puts)


def _estimate_present_tick(context: ApiContext, spec: ClusterSpec) -> Tick:
    return context.clock.get_present_tick() or spec.convert_time_to_tick(context.node_context.read_wall_clock())


async def _plan_transition(
    context: ApiContext, principal: Principal, old_spec: ClusterSpec, spec: ClusterSpec
) -> tuple[Transaction, Tick]:
    """Refuse an unsafe change, or return the guards and the run-control writes that go with it, and its tick."""
    (control, control_revision), (directives, directives_revision) = await asyncio.gather(
        read_control_for_change(context), context.read_record(DIRECTIVES)
    )
    added_keys = [SLOTS.build_key(slot) for slot in spec.slots_by_id if slot not in old_spec.slots_by_id]
    entries = (await context.store.get_keys(added_keys)).entries
    causes = list(list_unsafe_changes(old_spec, spec, [SLOTS.decode(value) for _, value, _ in entries if value]))
    if list_member_servers(old_spec) != list_member_servers(spec):
        await context.store.probe_members()
    voter_count = await context.store.count_voters()
    if cause := explain_unsafe_member_change(old_spec, spec, context.store.list_voting_servers(), voter_count):
        causes.append(cause)
    lost_nodes = directives.absent_nodes if directives else ()
    removed_nodes = [node for node in list_removed_data_nodes(old_spec, spec) if node.name not in lost_nodes]
    causes += [cause async for cause in _list_undrained_nodes(context, removed_nodes, directives_revision)]
    if control and control.list_records():
        hazards = list_capacity_hazards(context, old_spec, spec, control, directives or Directives())
        causes += [cause async for cause in hazards]
    if causes := causes or await list_unsafe_removals(context, old_spec, spec):
        raise CommandRefusedError("\n".join(causes))
    removes_slots = old_spec.slots_by_id.keys() - spec.slots_by_id.keys()
    saved_ticks = await _fetch_saved_ticks(context, control or ControlRecord()) if removes_slots else {}
    compares = await check_control_lock(context, principal, list_affected_partitions(old_spec, spec))
    change = ControlChange(control, spec, context.clock.get_confirmed_tick(), principal.name)
    apply_spec_change(change, old_spec, saved_ticks)
    transaction = change.build_transaction(control_revision)
    puts = {**transaction.puts, **_build_directive_puts(directives or Directives(), old_spec, spec)}
    tick = ceil_to_grid(max(_estimate_present_tick(context, spec), change.control.last_tick), spec.grid_ticks)
    return Transaction({**compares, **transaction.compares, DIRECTIVES.prefix: directives_revision}, puts), tick


def _build_directive_puts(directives: Directives, old_spec: ClusterSpec, spec: ClusterSpec) -> dict[str, bytes]:
    """Keep the drains of servers that are in both specs. Releases up to 0.3.0 have left those of removed servers."""
    kept_servers = old_spec.servers_by_name.keys() & spec.servers_by_name.keys()
    obsolete_drains = {*directives.draining_servers, *directives.pending_drains} - kept_servers
    return {DIRECTIVES.prefix: DIRECTIVES.encode(directives.remove_drains(obsolete_drains))} if obsolete_drains else {}


async def _list_undrained_nodes(
    context: ApiContext, nodes: list[NodeSpec], directives_revision: int
) -> AsyncIterator[str]:
    restart, restart_revision = await context.read_record(RESTART) if nodes else (None, 0)
    revision = max(directives_revision, restart_revision)
    for node in nodes:
        drain = await context.controller.call(GetDrainStatus(node.server.name, revision))
        # The drain of a reboot relies on the archiver's return, so it has neither copied nor checked its files.
        is_rebooting = node.kind is NodeKind.ARCHIVER and restart and restart.has_drained_server(node.server.name)
        if drain.state is not DrainState.DRAINED or is_rebooting:
            yield f"{node.name} may hold data; use `runctl drain {node.server.name}` before removing it"


async def _fetch_saved_ticks(context: ApiContext, control: ControlRecord) -> SavedTicks:
    """Stop at a log's first pending range: once the slot is removed, nothing would record that range as lost."""
    saved_ticks = {status.slot: status.saved_ticks for status in (await context.controller.call(GetSlots())).slots}
    if records := control.list_records():
        snapshot = await read_snapshot(context, records)
        for slot, stream, gap in (row for record in records for row in snapshot.iterate_missing(record)):
            if gap.reason in (GapReason.PENDING, GapReason.UNKNOWN) and slot in saved_ticks:
                saved_ticks[slot][stream] = min(saved_ticks[slot].get(stream, MIN_TICK), gap.start_tick)
    return saved_ticks
