"""Exports modules in several processes, because h5py uses one core per process.

A worker receives one job, and sends lists of WrittenBlock, and its exception if it fails. It ends at its next message
if its parent was killed. It has a process group of its own, so only the parent handles an interrupt from the terminal.
"""

import gc
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import NamedTuple

from runctl.api.schemas.data import ReadPlan
from runctl.client.export_fetchers import FetcherPool
from runctl.client.export_progress import BlockReporter, WrittenBlock
from runctl.client.settings import ClientSettings
from runctl.node.memory import retain_freed_memory

MAX_WORKER_COUNT = 8


class _Job(NamedTuple):
    worker_index: int
    settings: ClientSettings
    plan: ReadPlan
    # By module.
    paths: dict[str, Path]


class _Worker(NamedTuple):
    kill: Callable[[], None]
    wait_for_exit_code: Callable[[], int | None]


def run_workers(
    settings: ClientSettings, plan: ReadPlan, paths: dict[str, Path], report_blocks: BlockReporter, can_fork: bool
) -> None:
    """Write each module to its entry in `paths`. Every worker has ended when this returns or raises."""
    running: dict[Connection, tuple[_Job, _Worker]] = {}
    with ExitStack() as stack:
        for job in _build_jobs(settings, plan, paths):
            parent_end, worker_end = multiprocessing.Pipe()
            stack.enter_context(parent_end)
            with worker_end:
                worker = _fork_worker(worker_end, [parent_end, *running]) if can_fork else _spawn_worker(worker_end)
            stack.callback(worker.wait_for_exit_code)
            stack.callback(worker.kill)
            running[parent_end] = job, worker
        for parent_end, (job, _) in running.items():
            parent_end.send(job)
        while running:
            for parent_end in running.keys() & wait(running):
                try:
                    message = parent_end.recv()
                except EOFError:
                    job, worker = running.pop(parent_end)
                    if exit_code := worker.wait_for_exit_code():
                        modules = ",".join(job.paths)
                        raise ChildProcessError(
                            f"the worker for modules={modules} ended with code {exit_code}"
                        ) from None
                else:
                    if isinstance(message, Exception):
                        raise message
                    report_blocks(message)


def _build_jobs(settings: ClientSettings, plan: ReadPlan, paths: dict[str, Path]) -> list[_Job]:
    job_count = min(len(paths), MAX_WORKER_COUNT, os.cpu_count() or 1)
    jobs = []
    for index in range(job_count):
        job_paths = dict(list(paths.items())[index::job_count])
        job_plan = plan.model_copy(update={"logs": [log for log in plan.logs if log.module in job_paths]})
        jobs.append(_Job(index, settings, job_plan, job_paths))
    return jobs


def _fork_worker(worker_end: Connection, parent_ends: Sequence[Connection]) -> _Worker:
    def run_child() -> None:
        os.setpgrp()
        for parent_end in parent_ends:
            parent_end.close()
        _run_job(worker_end)

    def wait_for_exit_code() -> int | None:
        process.join()
        return process.exitcode

    process = multiprocessing.get_context("fork").Process(target=run_child)
    process.start()
    return _Worker(process.kill, wait_for_exit_code)


def _spawn_worker(worker_end: Connection) -> _Worker:
    """Unlike the `spawn` method of `multiprocessing`, this does not import the caller's main module again."""
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", __name__],
        stdin=worker_end.fileno(),
        # NumPy would otherwise start a spinning thread per core.
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        process_group=0,
    )
    return _Worker(process.kill, process.wait)


def _run_job(worker_end: Connection) -> None:
    from runctl.client.export_module import THREAD_COUNT, ModuleExport

    def send_message(message: list[WrittenBlock] | Exception) -> None:
        try:
            worker_end.send(message)
        except ConnectionError:
            os._exit(1)

    # Collections, including those at exit, then skip the imported objects.
    gc.freeze()
    retain_freed_memory()
    try:
        job: _Job = worker_end.recv()
        endpoint_indexes = range(job.worker_index, job.worker_index + THREAD_COUNT)
        with closing(FetcherPool(job.settings, endpoint_indexes, worker_end)) as fetchers:
            for module, path in job.paths.items():
                ModuleExport(job.plan, fetchers.read_logs, send_message).write_file(module, path)
    except Exception as error:
        send_message(error)
        sys.exit(1)


if __name__ == "__main__":
    _run_job(Connection(os.dup(sys.stdin.fileno())))
