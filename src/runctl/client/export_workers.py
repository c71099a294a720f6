"""Exports modules in several processes, because TLS, HTTP and HDF5 together are limited by one core.

A worker receives one job, and sends lists of WrittenBlock, and its exception if it fails. It ends at its next message
if its parent was killed. It has a process group of its own, so only the parent handles an interrupt from the terminal.
"""

import gc
import itertools
import multiprocessing
import os
import ssl
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import cache
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from runctl.api.schemas.data import ReadPlan
from runctl.client.bulk_transport import BulkTransport
from runctl.client.data import DataMethods, LogReader
from runctl.client.export_progress import BlockReporter, WrittenBlock
from runctl.client.settings import ClientSettings
from runctl.node.memory import retain_freed_memory

MAX_WORKER_COUNT = 8


class _Job(NamedTuple):
    settings: ClientSettings
    plan: ReadPlan
    # By module.
    paths: dict[str, Path]


class _Worker(NamedTuple):
    kill: Callable[[], None]
    wait_for_exit_code: Callable[[], int | None]


class _BulkClient(DataMethods):
    def _create_transport(self, tls_context: ssl.SSLContext) -> BulkTransport:
        return BulkTransport(tls_context)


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
        jobs.append(_Job(_rotate_endpoints(settings, index), job_plan, job_paths))
    return jobs


def _rotate_endpoints(settings: ClientSettings, count: int) -> ClientSettings:
    first_index = count % len(settings.endpoints)
    return replace(settings, endpoints=settings.endpoints[first_index:] + settings.endpoints[:first_index])


def _create_log_reader(settings: ClientSettings) -> LogReader:
    """Each calling thread prefers the next API server, because an API server is limited by one core too."""
    thread_indexes = itertools.count()

    @cache
    def get_client(_thread_id: int) -> DataMethods:
        return _BulkClient(_rotate_endpoints(settings, next(thread_indexes)))

    return lambda ranges: get_client(threading.get_ident()).read_logs(ranges)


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
    from runctl.client.export_module import ModuleExport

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
        read_logs = _create_log_reader(job.settings)
        for module, path in job.paths.items():
            ModuleExport(job.plan, read_logs, send_message).write_file(module, path)
    except Exception as error:
        send_message(error)
        sys.exit(1)


if __name__ == "__main__":
    _run_job(Connection(os.dup(sys.stdin.fileno())))
