"""Commands of the partition state machine, and the run queue."""

import re
from collections.abc import Callable
from typing import Annotated

import typer

from runctl.api.errors import BadInputError
from runctl.api.schemas.runs import QUEUE_ID_PATTERN, PartitionInfo, RunResult
from runctl.cli.options import PartitionOption, RequestIdOption, create_client, parse_duration
from runctl.cli.output import format_table, print_notice, print_result, print_table
from runctl.cli.runs import RUN_COLUMNS
from runctl.cli.wait_notice import explain_long_wait

_QUEUE_COLUMNS = ["id", "run_type", "is_raw", "duration_s", "rolls_over", "parameter_overrides", "operator", "comment"]

WaitOption = Annotated[bool, typer.Option("--wait/--no-wait", help="Wait until the transition has finished.")]
RunOption = Annotated[int | None, typer.Option("--run", metavar="N", help="Refuse unless N is the current run.")]
TypeOption = Annotated[str | None, typer.Option("--type", metavar="NAME", help="The run type, such as calibration.")]
RawOption = Annotated[
    bool | None, typer.Option("--raw/--no-raw", help="Capture the raw stream too. Default: as the type says.")
]
ParametersOption = Annotated[
    list[str] | None,
    typer.Option("--parameter", metavar="KEY=VALUE", help="Override a parameter of the run type. Repeatable."),
]
ExpectedQueueOption = Annotated[
    str | None, typer.Option("--expect-queue", metavar="IDS", help="Refuse unless the queue is, say, q3,q4 or empty.")
]
CommentOption = Annotated[str, typer.Option(help="Stored in the run registry.")]
RolloverOption = Annotated[
    bool | None, typer.Option(help="When the duration ends and the queue is empty, repeat the run instead of stopping.")
]


def configure_partition(
    run_type: TypeOption = None,
    parameters: ParametersOption = None,
    partition: PartitionOption = None,
    request_id: RequestIdOption = None,
    wait: WaitOption = True,
) -> None:
    """Make a partition's declared processes ready for a run."""
    result = create_client().configure_partition(
        partition, run_type=run_type, parameters=parameters, request_id=request_id, wait=wait
    )
    print_result(result, f"Partition {result.name} is {result.state}.")


def scrap_partition(
    partition: PartitionOption = None, request_id: RequestIdOption = None, wait: WaitOption = True
) -> None:
    """Return an idle partition to the initial state."""
    result = create_client().scrap_partition(partition, request_id=request_id, wait=wait)
    print_result(result, f"Partition {result.name} is {result.state}.")


def start_run(
    run_type: TypeOption = None,
    is_raw: RawOption = None,
    duration: Annotated[str | None, typer.Option(metavar="D", help="Roll over after, say, 90s or 1h30m.")] = None,
    is_untimed: Annotated[bool, typer.Option("--untimed", help="Ignore the run type's duration.")] = False,
    rollover: RolloverOption = None,
    comment: CommentOption = "",
    from_queue: Annotated[
        bool, typer.Option("--queued", help="Start the first queued run. Unless that is q1, give --expect-queue.")
    ] = False,
    parameters: ParametersOption = None,
    queue_digest: ExpectedQueueOption = None,
    last_run_number: Annotated[
        int | None, typer.Option("--after-run", metavar="N", help="Refuse if the partition has had a run after N.")
    ] = None,
    partition: PartitionOption = None,
    request_id: RequestIdOption = None,
    wait: WaitOption = True,
) -> None:
    """Start a run, configuring first if needed."""
    result = create_client().start_run(
        partition,
        run_type=run_type,
        is_raw=is_raw,
        duration_s=None if duration is None else parse_duration(duration),
        rolls_over=rollover,
        comment=comment,
        from_queue=from_queue,
        is_untimed=is_untimed,
        parameters=parameters,
        queue_digest=queue_digest,
        last_run_number=last_run_number,
        request_id=request_id,
        wait=wait,
    )
    _print_run_result(result)


def _define_run_command(command: str, help_text: str, *, is_deferrable: bool = False) -> Callable[..., None]:
    def change_run(
        run: RunOption = None,
        partition: PartitionOption = None,
        request_id: RequestIdOption = None,
        wait: WaitOption = True,
    ) -> None:
        # Importing the client takes long, and `--help` does not need it.
        from runctl.client.runs import RunTransition

        with explain_long_wait(partition):
            result = RunTransition(create_client(), command)(partition, run, request_id=request_id, wait=wait)
        _print_run_result(result)

    change_run.__doc__ = help_text + (
        f" During a dump, the {command} waits for the dump's end." if is_deferrable else ""
    )
    return change_run


stop_run = _define_run_command("stop", "Stop the current run.", is_deferrable=True)
pause_run = _define_run_command("pause", "Pause the current run.", is_deferrable=True)
resume_run = _define_run_command("resume", "Resume the paused run.")


def start_next_run(
    run: RunOption = None,
    queue_digest: ExpectedQueueOption = None,
    partition: PartitionOption = None,
    request_id: RequestIdOption = None,
    wait: WaitOption = True,
) -> None:
    """End the current run and start another, at the same tick unless it needs a configure."""
    with explain_long_wait(partition):
        result = create_client().next_run(partition, run, queue_digest=queue_digest, request_id=request_id, wait=wait)
    _print_run_result(result)


def enqueue_run(
    duration: Annotated[str | None, typer.Option(metavar="D", help="Such as 90s. Default: the run type's.")] = None,
    run_type: TypeOption = None,
    is_raw: RawOption = None,
    rollover: RolloverOption = False,
    parameters: ParametersOption = None,
    comment: CommentOption = "",
    partition: PartitionOption = None,
    request_id: RequestIdOption = None,
) -> None:
    """Queue a timed run. It starts at a rollover, at `run next`, or with `run start --queued`."""
    result = create_client().enqueue_run(
        None if duration is None else parse_duration(duration),
        partition,
        run_type=run_type,
        is_raw=is_raw,
        rolls_over=bool(rollover),
        parameters=parameters,
        comment=comment,
        request_id=request_id,
    )
    print_result(result, _format_queue(result))


def remove_queued_run(
    run_id: Annotated[str, typer.Argument(metavar="ID", help="The run's ID in `runctl queue`, such as q2.")],
    partition: PartitionOption = None,
    request_id: RequestIdOption = None,
) -> None:
    """Remove one queued run."""
    is_position = bool(re.fullmatch("[0-9]{1,9}", run_id))
    if not is_position and not re.fullmatch(QUEUE_ID_PATTERN, run_id):
        raise BadInputError(f"invalid ID {run_id[:100]!r}: expected one from `runctl queue`, such as q2")
    result = create_client().remove_queued_run(int(run_id) if is_position else run_id, partition, request_id=request_id)
    print_result(result, _format_queue(result))


def clear_queue(
    queue_digest: ExpectedQueueOption = None, partition: PartitionOption = None, request_id: RequestIdOption = None
) -> None:
    """Remove every queued run of a partition. Without --expect-queue, it is refused and lists them."""
    result = create_client().clear_queue(partition, queue_digest=queue_digest, request_id=request_id)
    print_result(result, _format_queue(result))


def list_run_types() -> None:
    """List the declared run types with their parameters and defaults."""
    print_table(
        create_client().list_run_types(), ["name", "is_default", "is_raw", "duration_s", "rolls_over", "parameters"]
    )


def list_queues() -> None:
    """List the queued runs of each partition."""
    partitions = create_client().list_partitions()
    print_result(partitions, "\n\n".join(map(_format_queue, partitions)))


def _format_queue(partition: PartitionInfo) -> str:
    if not partition.queue:
        return f"The queue of partition {partition.name} is empty."
    return f"Queue of partition {partition.name}:\n{format_table(partition.queue, _QUEUE_COLUMNS)}"


def _print_run_result(result: RunResult) -> None:
    print_result(result, format_table([result], RUN_COLUMNS))
    if result.deferred_action:
        print_notice(f"The {result.deferred_action} is recorded, and takes effect when the dump ends.")
    for warning in [*result.process_failures, *result.warnings]:
        print_notice(f"Warning: {warning}")
