"""One seeded scenario: boot, inject faults while operators send commands, repair everything, and check.

Run many seeds with `python -m tests.simulation.scenario FIRST_SEED COUNT [MIXTURE]`, where MIXTURE is a key of
`faults.MIXTURES`, or of ARCHIVE_MIXTURES to give every seed archivers. A count of 1 prints the daemons' logs.
"""

import asyncio
import gc
import logging
import multiprocessing
import os
import shutil
import sys
import traceback
from collections import Counter
from functools import partial
from random import Random
from typing import NamedTuple
from unittest.mock import AsyncMock, patch

from runctl.protocol.leases import CaptureState
from runctl.protocol.queries import GetSlots
from runctl.runs.tables import CONTROL
from runctl.sim.properties.headroom import list_lossless_saves
from runctl.transport.errors import TransportError
from tests.simulation.alert_path import start_service
from tests.simulation.archive_disk import get_scenario_directory
from tests.simulation.archive_faults import ArchiveFaults
from tests.simulation.clients import RecordingClients
from tests.simulation.commands import Operator
from tests.simulation.faults import ALL_FAULTS, MIXTURES, TOLERATED_FAULTS, WINDOW_OPENING_FAULTS
from tests.simulation.oracle import Oracle
from tests.simulation.virtual_cluster import VirtualCluster, add_archivers, build_spec, replicate_cell, scale_spec
from tests.simulation.virtual_loop import CURRENT_PROCESS, VirtualLoop
from tests.support.headroom import assert_ring_headroom

logger = logging.getLogger(__name__)

# Added to every seed, to show that no test passes only for the seeds that it names.
SEED_OFFSET = int(os.environ.get("SEED_OFFSET", "0"))
SETTLE_TIMEOUT_S = 15.0
# Half of the 10 s of P5, because a dump's look-back starts with only that much ring headroom.
MAX_TOLERATED_AGE_S = 5.0
# A fragment's length, the wait for the owner's next flush, the standby delay, and a retry on the spare storage node.
MAX_FAILOVER_AGE_S = 0.4
LARGE_SLOT_COUNT = 300
# The `file_duration_s` of each mixture. With long files, a dump has several files of growing duration.
ARCHIVE_MIXTURES = {"archive": 1.0, "archive-long-files": 6.0}
# Consecutive seeds cycle through these. The length is coprime with the periods of the other choices.
CELL_COUNTS = (1, 2, 1, 2, 1, 3, 1)


class Result(NamedTuple):
    seed: int
    failure: str
    counts: Counter
    # It depends on every earlier random draw, so it differs if a replay diverges.
    fingerprint: float


async def hold_fault(cluster, fault, duration_s):
    logger.info("fault %s begins, for %.2f s", fault.__name__, duration_s)
    for _ in fault(cluster):
        await asyncio.sleep(duration_s)
    logger.info("fault %s ends", fault.__name__)


async def inject_single_faults(cluster, operator, faults):
    for duration_s in (cluster.random.uniform(0.1, 2.0), cluster.random.choice([1.0, 6.0])):
        await asyncio.sleep(cluster.random.uniform(0.2, 1.0))
        fault = cluster.random.choice(faults)
        if fault in WINDOW_OPENING_FAULTS and duration_s > 2.0:
            # A window that the writers never learn of loses data only if the fault outlasts the ring.
            duration_s += cluster.spec.ring_depth_s
        await hold_fault(cluster, fault, duration_s)
        await wait_until_capturing(cluster, operator)


async def inject_overlapping_faults(cluster, faults):
    random = cluster.random
    async with asyncio.TaskGroup() as group:
        for _ in range(random.randint(2, 8)):
            # A takeover starts about 0.34 s after a fault, so many faults are timed to interrupt one.
            await asyncio.sleep(
                random.choice([random.uniform(0.32, 0.37), random.uniform(0, 0.1), random.uniform(0, 2)])
            )
            group.create_task(
                hold_fault(cluster, random.choice(faults), random.choice([0.1, 1, 2.5, 5]) * random.random())
            )


async def wait_until(is_done, timeout_s=SETTLE_TIMEOUT_S):
    async with asyncio.timeout(timeout_s):
        while not is_done():
            await asyncio.sleep(0.02)


async def wait_until_capturing(cluster, operator):
    deadline = cluster.loop.time() + SETTLE_TIMEOUT_S
    states = None
    while states != {CaptureState.CAPTURING}:
        assert cluster.loop.time() < deadline, f"P5: the slots are {states} although every fault has ended"
        await asyncio.sleep(0.3)
        try:
            states = {slot.state for slot in (await operator.controller.call(GetSlots())).slots}
        except TransportError:
            states = None


async def settle_runs(cluster, operator):
    deadline = cluster.loop.time() + SETTLE_TIMEOUT_S
    while records := cluster.read_table(CONTROL)[CONTROL.prefix].list_records():
        assert cluster.loop.time() < deadline, f"P6: {records} never settled"
        await operator.stop_run()
        await asyncio.sleep(0.1)


async def wait_until_repaired(cluster, oracle):
    deadline = cluster.loop.time() + SETTLE_TIMEOUT_S
    while extents := oracle.list_unrepaired_extents():
        assert cluster.loop.time() < deadline, f"P1: {extents[0]} is not repaired although every fault has ended"
        await asyncio.sleep(0.1)


async def play_scenario(cluster, oracle, faults, is_tolerated):
    operator, clients = Operator(cluster), RecordingClients(cluster, oracle.recorder, is_tolerated)
    await cluster.boot()
    await wait_until_capturing(cluster, operator)
    await operator.start_run()
    injection = asyncio.ensure_future(
        inject_single_faults(cluster, operator, faults) if is_tolerated else inject_overlapping_faults(cluster, faults)
    )
    commands = [operator.send_commands(cluster.loop.time() + 5) for _ in range(2)]
    archive_faults = ArchiveFaults(cluster, oracle.archive, operator)
    commands.append(archive_faults.inject_faults(includes_controller=not is_tolerated, max_duration_s=2.0))
    await asyncio.gather(injection, clients.send_commands(injection), *commands)
    # Delayed requests take up to this long to arrive.
    await asyncio.sleep(1.0)
    await wait_until_capturing(cluster, operator)
    await asyncio.wait_for(clients.finish_commands(), SETTLE_TIMEOUT_S)
    await settle_runs(cluster, operator)
    # Owners may have saved past the last window. The controller learns that from their next periodic report.
    with archive_faults.stop_archivers():
        await asyncio.sleep(0.5)
        lost_ticks = await oracle.check_stored_logs(operator)
        await wait_until_repaired(cluster, oracle)
    await archive_faults.finish_archiving(oracle.fragments)
    oracle.counts["scenarios_with_recorded_loss"] += lost_ticks > 0
    if is_tolerated:
        assert lost_ticks == 0, f"P1: {lost_ticks} ticks were lost to single faults"
        assert oracle.peak_age_s < MAX_TOLERATED_AGE_S, f"P5: a fragment was unsaved for {oracle.peak_age_s:.2f} s"


async def play_and_check_properties(cluster, oracle, faults, is_tolerated, headroom_exemption):
    """These checks also apply to the tests that replace `play_scenario`."""
    start_service(cluster, RecordingClients(cluster, oracle.recorder).poll_health())
    start_service(cluster, oracle.record_frontend_outages())
    await play_scenario(cluster, oracle, faults, is_tolerated)
    evidence = oracle.recorder.collect_evidence()
    oracle.recorder.check_replies(evidence, oracle.counts)
    if is_tolerated:
        assert_ring_headroom(list_lossless_saves(evidence), headroom_exemption)


async def run_scenario(seed, faults, is_tolerated, headroom_exemption, edit_spec):
    random, loop = Random(seed), asyncio.get_running_loop()
    is_tolerated = seed % 4 == 0 if is_tolerated is None else is_tolerated
    # A random subset of the fault kinds reaches deeper states than an even mixture of all.
    faults = faults or (TOLERATED_FAULTS if is_tolerated else random.sample(ALL_FAULTS, random.randint(2, 8)))
    cluster = VirtualCluster(edit_spec(build_spec(random.choice([2, 2, 2, 3]), 10.0 if is_tolerated else 3.0)), random)
    loop.set_exception_handler(lambda _, event: cluster.errors.append(event.get("exception") or Exception(event)))
    logging.getLogger("runctl.transport.connection").addFilter(lambda record: cluster.errors.append(record.exc_info[1]))
    oracle = Oracle(cluster)
    scenario = asyncio.create_task(play_and_check_properties(cluster, oracle, faults, is_tolerated, headroom_exemption))
    while not scenario.done() and not cluster.errors:
        await asyncio.sleep(0.1)
    error = cluster.errors[0] if cluster.errors else scenario.exception()
    return Result(seed, "".join(traceback.format_exception(error)) if error else "", oracle.counts, random.random())


def run_seed(seed, faults=None, is_tolerated=None, mutate=None, headroom_exemption=None, edit_spec=lambda spec: spec):
    """Run one scenario in a forked process, which exits without finalizing the simulated daemons."""
    receiver, sender = multiprocessing.Pipe(duplex=False)
    if (pid := os.fork()) == 0:
        try:
            gc.disable()
            if mutate:
                mutate()
            loop = VirtualLoop()
            sender.send(
                loop.run_until_complete(
                    run_scenario(seed + SEED_OFFSET, faults, is_tolerated, headroom_exemption, edit_spec)
                )
            )
        except BaseException:
            sender.send(Result(seed, traceback.format_exc(), Counter(), 0.0))
        finally:
            os._exit(0)
    sender.close()
    with receiver:
        result = receiver.recv()
    os.waitpid(pid, 0)
    shutil.rmtree(get_scenario_directory(pid), ignore_errors=True)
    return result


def run_random_seed(seed, file_duration_s=None, **options):
    """A third of the seeds archive and trim their logs, 3 in 7 have several cells, and 4 in 1,000 have 300 slots."""

    def edit_spec(spec):
        cell_count = 1 if seed % 1000 in (996, 997) else CELL_COUNTS[seed % len(CELL_COUNTS)]
        if seed % 1000 >= 996:
            spec = scale_spec(spec, LARGE_SLOT_COUNT // cell_count, LARGE_SLOT_COUNT // cell_count * 2 // 3)
        spec = replicate_cell(spec, cell_count)
        if file_duration_s:
            return add_archivers(spec, file_duration_s)
        return add_archivers(spec) if seed % 3 == 0 else spec

    return run_seed(seed, edit_spec=edit_spec, **options)


def run_script(
    play_script, seed=1, headroom_exemption=None, max_age_s=MAX_TOLERATED_AGE_S, is_tolerated=True, **options
):
    """Await `play_script(cluster, operator)` during a run, without random commands. `is_tolerated` forbids losses."""

    async def inject_outage(cluster, _):
        await asyncio.sleep(1)
        await play_script(cluster, Operator(cluster))

    def install_script():
        patch.multiple(
            __name__,
            inject_single_faults=lambda cluster, operator, _: play_script(cluster, operator),
            inject_overlapping_faults=inject_outage,
            MAX_TOLERATED_AGE_S=max_age_s,
        ).start()
        for client_class in (Operator, RecordingClients):
            patch.object(client_class, "send_commands", AsyncMock()).start()

    result = run_seed(seed, None, is_tolerated, install_script, headroom_exemption, **options)
    assert not result.failure, result.failure
    return result.counts


def add_virtual_origin(record):
    process = CURRENT_PROCESS.get()
    record.origin = f"{asyncio.get_running_loop().time():7.3f} {process.name if process else '-':14}"
    return True


def main(first_seed, count, mixture=None):
    logging.basicConfig(level=logging.INFO if count == 1 else logging.CRITICAL, format="%(origin)s %(message)s")
    logging.root.handlers[0].addFilter(add_virtual_origin)
    totals = Counter()
    run = partial(run_random_seed, file_duration_s=ARCHIVE_MIXTURES.get(mixture))
    if mixture not in (None, *ARCHIVE_MIXTURES):
        run = partial(run, faults=MIXTURES[mixture], is_tolerated=False)
    with multiprocessing.get_context("fork").Pool(min(count, len(os.sched_getaffinity(0)))) as pool:
        for result in pool.imap_unordered(run, range(first_seed, first_seed + count)):
            totals.update(result.counts, seeds=1, failures=bool(result.failure))
            if result.failure:
                summary = result.failure.strip(" +-\n").splitlines()[-1][:300]
                print(f"seed {result.seed}: {result.failure if count == 1 else summary}", flush=True)
    print(dict(totals))
    return bool(totals["failures"])


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:]))
