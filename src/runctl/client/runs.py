"""Client methods for partitions, runs, exclusions, gaps and uptime."""

from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from runctl.api.errors import OutcomeUnknownError
from runctl.api.schemas.requests import AbandonRequest, AbandonResult
from runctl.api.schemas.runs import (
    ConfigureRequest,
    ExcludeRequest,
    ExclusionInfo,
    ExclusionList,
    GapGroup,
    GapInfo,
    IncludeRequest,
    NextRunRequest,
    PartitionInfo,
    PartitionRequest,
    QueueRequest,
    QueueRunRequest,
    RemoveQueuedRunRequest,
    RunDescription,
    RunInfo,
    RunRequest,
    RunResult,
    RunTypeInfo,
    StartRunRequest,
    StoredRecord,
    TagChoice,
    TagRunRequest,
    UptimeReport,
)
from runctl.client.base import LONG_OPERATION_TIMEOUT_S, ClientBase, build_command
from runctl.client.paging import collect_pages
from runctl.model.control import RunRecord
from runctl.model.health import format_slots

# Values by key, or texts KEY=VALUE as `--parameter` takes them.
ParameterOverrides = Mapping[str, Any] | list[str] | None


def _send_transition(client: ClientBase, command: str, body: PartitionRequest, wait: bool) -> RunResult:
    result = client.post(f"/runs/{command}?wait={wait}", RunResult, body, timeout_s=LONG_OPERATION_TIMEOUT_S)
    if wait and not result.is_finished:
        raise OutcomeUnknownError(
            f"`{command}` is recorded for run {result.number}, but no controller has finished it; "
            f"see `runctl status`, and repeat the command with --request-id {body.full_request_id} to wait again"
        )
    return result


def _build_parameter_fields(parameters: ParameterOverrides) -> dict[str, object]:
    return {"parameter_assignments": parameters} if isinstance(parameters, list) else {"parameters": parameters or {}}


def _build_gap_query(
    run: int | None, dump: int | None, slots: Iterable[int] | None, start_tick: int | None, end_tick: int | None
) -> dict[str, int | str | None]:
    ranges = None if slots is None else format_slots(slots)
    return {"run": run, "dump": dump, "slots": ranges, "start_tick": start_tick, "end_tick": end_tick}


class RunTransition:
    """A client method that changes a partition's current run. It is refused unless that is `run_number`, if given."""

    def __init__(self, client: ClientBase, command: str) -> None:
        self._client = client
        self._command = command

    def __call__(
        self,
        partition: str | None = None,
        run_number: int | None = None,
        *,
        request_id: str | None = None,
        wait: bool = True,
    ) -> RunResult:
        body = build_command(RunRequest, request_id, partition=partition, run_number=run_number)
        return _send_transition(self._client, self._command, body, wait)


class RunMethods(ClientBase):
    """`partition` is optional when there is only one. With `wait`, a command returns when it has finished."""

    def list_partitions(self) -> list[PartitionInfo]:
        return self.get("/partitions", list[PartitionInfo])

    def list_run_types(self) -> list[RunTypeInfo]:
        return self.get("/run-types", list[RunTypeInfo])

    def configure_partition(
        self,
        partition: str | None = None,
        *,
        run_type: str | None = None,
        parameters: ParameterOverrides = None,
        request_id: str | None = None,
        wait: bool = True,
    ) -> PartitionInfo:
        body = build_command(
            ConfigureRequest, request_id, partition=partition, run_type=run_type, **_build_parameter_fields(parameters)
        )
        return self.post(f"/partitions/configure?wait={wait}", PartitionInfo, body, timeout_s=LONG_OPERATION_TIMEOUT_S)

    def scrap_partition(
        self, partition: str | None = None, *, request_id: str | None = None, wait: bool = True
    ) -> PartitionInfo:
        body = build_command(PartitionRequest, request_id, partition=partition)
        return self.post(f"/partitions/scrap?wait={wait}", PartitionInfo, body, timeout_s=LONG_OPERATION_TIMEOUT_S)

    def start_run(
        self,
        partition: str | None = None,
        *,
        run_type: str | None = None,
        is_raw: bool | None = None,
        duration_s: float | None = None,
        is_untimed: bool = False,
        rolls_over: bool | None = None,
        comment: str = "",
        parameters: ParameterOverrides = None,
        from_queue: bool = False,
        queue_digest: str | None = None,
        last_run_number: int | None = None,
        request_id: str | None = None,
        wait: bool = True,
    ) -> RunResult:
        settings = {"run_type": run_type, "is_raw": is_raw, "duration_s": duration_s, "rolls_over": rolls_over}
        body = build_command(
            StartRunRequest,
            request_id,
            partition=partition,
            comment=comment,
            from_queue=from_queue,
            is_untimed=is_untimed,
            queue_digest=queue_digest,
            last_run_number=last_run_number,
            **_build_parameter_fields(parameters),
            **settings,
        )
        return _send_transition(self, "start", body, wait)

    @property
    def stop_run(self) -> RunTransition:
        return RunTransition(self, "stop")

    def next_run(
        self,
        partition: str | None = None,
        run_number: int | None = None,
        *,
        queue_digest: str | None = None,
        request_id: str | None = None,
        wait: bool = True,
    ) -> RunResult:
        """End the current run and return the next, which starts at the same tick unless it needs a configure."""
        fields = {"partition": partition, "run_number": run_number, "queue_digest": queue_digest}
        return _send_transition(self, "next", build_command(NextRunRequest, request_id, **fields), wait)

    @property
    def pause_run(self) -> RunTransition:
        return RunTransition(self, "pause")

    @property
    def resume_run(self) -> RunTransition:
        return RunTransition(self, "resume")

    def abandon_request(self, request_id: str) -> AbandonResult:
        """Keep the command with `request_id` from being applied later."""
        return self.post("/requests/abandon", AbandonResult, AbandonRequest(request_id=request_id), is_idempotent=True)

    def enqueue_run(
        self,
        duration_s: float | None = None,
        partition: str | None = None,
        *,
        run_type: str | None = None,
        is_raw: bool | None = None,
        rolls_over: bool = False,
        comment: str = "",
        parameters: ParameterOverrides = None,
        request_id: str | None = None,
    ) -> PartitionInfo:
        settings = {"run_type": run_type, "is_raw": is_raw, "duration_s": duration_s, "rolls_over": rolls_over}
        body = build_command(
            QueueRunRequest,
            request_id,
            partition=partition,
            comment=comment,
            **settings,
            **_build_parameter_fields(parameters),
        )
        return self.post("/queue", PartitionInfo, body)

    def remove_queued_run(
        self,
        position: int | str,
        partition: str | None = None,
        *,
        queue_digest: str | None = None,
        request_id: str | None = None,
    ) -> PartitionInfo:
        """`position` is the run's ID, or a number from 1, which needs `queue_digest` once the queue has moved."""
        target_field = "id" if isinstance(position, str) else "position"
        fields = {"partition": partition, target_field: position, "queue_digest": queue_digest}
        return self.post("/queue/remove", PartitionInfo, build_command(RemoveQueuedRunRequest, request_id, **fields))

    def clear_queue(
        self, partition: str | None = None, *, queue_digest: str | None = None, request_id: str | None = None
    ) -> PartitionInfo:
        body = build_command(QueueRequest, request_id, partition=partition, queue_digest=queue_digest)
        return self.post("/queue/clear", PartitionInfo, body)

    def list_runs(
        self,
        partition: str | None = None,
        *,
        limit: int | None = None,
        before: int | None = None,
        search: str | None = None,
        tag: TagChoice | None = None,
        run_type: str | None = None,
        start_tick: int | None = None,
        end_tick: int | None = None,
    ) -> list[RunInfo]:
        """Return the latest `limit` runs that match every filter and overlap the tick range, oldest first."""
        filters = {"partition": partition, "search": search, "tag": tag, "run_type": run_type}
        ticks = {"start_tick": start_tick, "end_tick": end_tick}

        def read_page(row_count: int, oldest: RunInfo | None) -> list[RunInfo]:
            page = {"limit": row_count, "before": oldest.number if oldest else before}
            return self.get("/runs", list[RunInfo], {**page, **filters, **ticks})

        return collect_pages(read_page, limit)

    def tag_run(self, number: int, tag: TagChoice, reason: str, *, request_id: str | None = None) -> RunInfo:
        """A `tag` of "none" removes the run's tag."""
        body = build_command(TagRunRequest, request_id, run_number=number, tag=tag, reason=reason)
        return self.post("/runs/tag", RunInfo, body)

    def get_run(self, number: int) -> RunDescription:
        return self.get(f"/runs/{number}", RunDescription)

    def get_run_record(self, number: int) -> RunRecord:
        return msgspec.json.decode(self.get(f"/runs/{number}/record", StoredRecord).record, type=RunRecord)

    def list_exclusions(self) -> list[ExclusionInfo]:
        return self.get("/exclusions", list[ExclusionInfo])

    def exclude_slots(
        self,
        slots: Iterable[int],
        reason: str,
        *,
        module: str | None = None,
        applies_to_dumps: bool = True,
        request_id: str | None = None,
    ) -> list[ExclusionInfo]:
        """Exclude `slots`, or else every slot of `module`. Return all exclusions."""
        fields = {"slots": list(slots), "module": module, "reason": reason, "applies_to_dumps": applies_to_dumps}
        return self.post(
            "/slots/exclude", ExclusionList, build_command(ExcludeRequest, request_id, **fields)
        ).exclusions

    def include_slots(
        self, slots: Iterable[int], reason: str = "", *, module: str | None = None, request_id: str | None = None
    ) -> list[ExclusionInfo]:
        body = build_command(IncludeRequest, request_id, slots=list(slots), module=module, reason=reason)
        return self.post("/slots/include", ExclusionList, body).exclusions

    def list_gaps(
        self,
        run_number: int | None = None,
        dump_number: int | None = None,
        *,
        slots: Iterable[int] | None = None,
        start_tick: int | None = None,
        end_tick: int | None = None,
    ) -> list[GapInfo]:
        return self.get("/gaps", list[GapInfo], _build_gap_query(run_number, dump_number, slots, start_tick, end_tick))

    def list_gap_groups(
        self,
        run_number: int | None = None,
        dump_number: int | None = None,
        *,
        slots: Iterable[int] | None = None,
        start_tick: int | None = None,
        end_tick: int | None = None,
    ) -> list[GapGroup]:
        """Return the gaps of `list_gaps` with one row per fault instead of one per slot and stream."""
        query = _build_gap_query(run_number, dump_number, slots, start_tick, end_tick)
        return self.get("/gaps/groups", list[GapGroup], query)

    def report_uptime(self, start_tick: int | None = None, end_tick: int | None = None) -> UptimeReport:
        return self.get("/reports/uptime", UptimeReport, {"start_tick": start_tick, "end_tick": end_tick})
