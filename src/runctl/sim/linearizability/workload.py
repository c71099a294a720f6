"""Clients that race random run commands and alerts, drop replies, retry on other API servers, and record it all."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from msgspec.structs import replace

from runctl.api.errors import CommandFailedError, CommandRefusedError, OutcomeUnknownError, UnavailableError
from runctl.api.schemas.base import generate_request_id
from runctl.api.schemas.dumps import AlertRequest, AlertResult
from runctl.api.schemas.runs import PartitionInfo, PartitionRequest, RunInfo, RunRequest
from runctl.client.client import Client
from runctl.model.control import RunState
from runctl.sim.linearizability.history import Command, DumpObservation, History, Operation, Result, RunObservation

DEFAULT_WEIGHTS: Mapping[Command, float] = {
    Command.START: 5,
    Command.STOP: 2,
    Command.NEXT: 2,
    Command.PAUSE: 3,
    Command.RESUME: 3,
    Command.CONFIGURE: 0.5,
    Command.SCRAP: 0.5,
    Command.READ: 5,
    Command.ALERT: 0.05,
}
# The connection is closed within MAX_DROP_DELAY_S, often while the server is still working on the request.
DROP_PROBABILITY = 0.15
MAX_DROP_DELAY_S = 0.02
# A request is sent again although it was answered, so that the two replies can be compared.
REPEAT_PROBABILITY = 0.15
REQUEST_TIMEOUT_S = 30.0
_NOT_READY_MESSAGES = ("is degraded", "is not configured", "runs have pending ticks")


class RacingClients:
    """The clients run inside the `with` block. Nothing else may send run commands meanwhile."""

    def __init__(
        self,
        client: Client,
        *,
        seed: int,
        client_count: int = 8,
        mean_interval_s: float = 0.02,
        weights: Mapping[Command, float] = DEFAULT_WEIGHTS,
    ) -> None:
        self._client = client
        self._seeds = [f"{seed}/{index}" for index in range(client_count)]
        self._mean_interval_s = mean_interval_s
        self._weights = weights
        self._partitions = [partition.name for partition in client.list_partitions()]
        self._initial_runs = {run.partition: _observe_run(run) for run in client.list_runs()}
        self._stopped = threading.Event()
        self._executor = ThreadPoolExecutor(client_count)
        self._futures: list[Future[None]] = []
        self.operations: list[Operation] = []

    def __enter__(self) -> Self:
        self._futures = [self._executor.submit(self._run_client, random.Random(seed)) for seed in self._seeds]
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stopped.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def collect_history(self) -> History:
        """Return the operations with the final registry, for `check_history`. The cluster must be available."""
        runs = self._client.list_runs()
        return History(
            operations=self.operations,
            initial_runs=self._initial_runs,
            final_runs={
                name: [_observe_run(run) for run in runs if run.partition == name] for name in self._partitions
            },
            final_dumps=[
                DumpObservation(dump.number, dump.start_tick, dump.stop_tick) for dump in self._client.list_dumps()
            ],
        )

    def reopen_run(self, closing_command: Command, opening_command: Command, timeout_s: float) -> bool:
        """Stop or pause the first partition's run. Return True as soon as a run is running, or False after `timeout_s`.

        A command that is unanswered by then is still awaited. The commands are recorded like those of the clients.
        """
        generator, partition = random.Random(self._seeds[0]), self._partitions[0]
        deadline = time.monotonic() + timeout_s
        with self._open_clients() as clients:

            def send_command(command: Command) -> RunObservation | None:
                return self._send_until_answered(clients, _build_request(command, partition, None), generator)

            send_command(closing_command)
            while time.monotonic() < deadline:
                # The command is refused while the run is stopping, and after a racing client has sent it.
                run = send_command(opening_command) or send_command(Command.READ)
                if run and run.state == RunState.RUNNING:
                    return True
        return False

    @contextlib.contextmanager
    def _open_clients(self) -> Iterator[list[Client]]:
        """Yield one client for each API server."""
        settings = self._client.settings
        with contextlib.ExitStack() as stack:
            yield [
                stack.enter_context(Client(replace(settings, endpoints=[endpoint]), failover_timeout_s=0))
                for endpoint in settings.endpoints
            ]

    def _run_client(self, generator: random.Random) -> None:
        latest_numbers: dict[str, int] = {}
        with self._open_clients() as clients:
            while not self._stopped.wait(generator.expovariate(1 / self._mean_interval_s)):
                (command,) = generator.choices(list(self._weights), list(self._weights.values()))
                partition = generator.choice(self._partitions)
                names_run = command in (Command.STOP, Command.NEXT, Command.PAUSE, Command.RESUME)
                run_number = generator.choice([None, latest_numbers.get(partition)]) if names_run else None
                request = _build_request(command, partition, run_number)
                if (run := self._send_until_answered(clients, request, generator)) and run.state != RunState.STOPPED:
                    latest_numbers[partition] = run.number

    def _send_until_answered(
        self, clients: list[Client], request: Operation, generator: random.Random
    ) -> RunObservation | None:
        while not self._stopped.is_set():
            is_dropped = generator.random() < DROP_PROBABILITY
            timeout_s = generator.uniform(0.001, MAX_DROP_DELAY_S) if is_dropped else REQUEST_TIMEOUT_S
            attempt = replace(request, invoke_time=time.monotonic())
            try:
                attempt = _send_request(generator.choice(clients), attempt, timeout_s)
            except UnavailableError:
                # The server claims that nothing changed, and leaving the attempt out holds it to that.
                continue
            # A start that fails has only configured the partition, which the model does not track.
            except (CommandRefusedError, CommandFailedError) as error:
                is_not_ready = any(message in str(error) for message in _NOT_READY_MESSAGES)
                attempt = replace(attempt, result=Result.NOT_READY if is_not_ready else Result.REFUSED)
            except OutcomeUnknownError:
                pass
            self.operations.append(replace(attempt, complete_time=time.monotonic()))
            is_repeated = request.command is not Command.READ and generator.random() < REPEAT_PROBABILITY
            if attempt.result is not Result.UNKNOWN and not is_repeated:
                return attempt.run
        return None


def _build_request(command: Command, partition: str, expected_run_number: int | None) -> Operation:
    return Operation(
        command=command,
        partition=partition,
        request_id=generate_request_id(),
        expected_run_number=expected_run_number,
        invoke_time=0,
        complete_time=0,
        result=Result.UNKNOWN,
    )


def _send_request(client: Client, attempt: Operation, timeout_s: float) -> Operation:
    applied = replace(attempt, result=Result.APPLIED)
    body = PartitionRequest(partition=attempt.partition, request_id=attempt.request_id)
    if attempt.command is Command.READ:
        runs = client.list_runs(attempt.partition, limit=1)
        return replace(applied, run=_observe_run(runs[0]) if runs else None)
    if attempt.command is Command.ALERT:
        alert = client.post("/alerts", AlertResult, AlertRequest(id=attempt.request_id), timeout_s=timeout_s)
        if alert.start_tick is None or alert.stop_tick is None:
            return attempt
        window = alert.start_tick, alert.stop_tick
        if alert.number is None:
            return replace(attempt, alert_window=window)
        return replace(applied, dump=DumpObservation(alert.number, *window), alert_window=window)
    if attempt.command in (Command.CONFIGURE, Command.SCRAP):
        client.post(f"/partitions/{attempt.command}?wait=false", PartitionInfo, body, timeout_s=timeout_s)
        return applied
    if attempt.expected_run_number is not None:
        body = RunRequest(**dict(body), run_number=attempt.expected_run_number)
    run = client.post(f"/runs/{attempt.command}?wait=false", RunInfo, body, timeout_s=timeout_s)
    return replace(applied, run=_observe_run(run))


def _observe_run(run: RunInfo) -> RunObservation:
    return RunObservation(
        number=run.number,
        state=run.state,
        start_tick=run.start_tick,
        stop_tick=run.stop_tick,
        is_deferred=run.deferred_action is not None,
        end_reason=run.end_reason,
    )
