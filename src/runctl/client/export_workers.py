"""Exports each module in a process of its own, because TLS, HTTP and HDF5 together are limited by one core.

A worker reads one pickled job from its standard input. It writes pickled lists of WrittenBlock to its standard
output, and its exception if it fails. Unlike `multiprocessing`, this does not import the caller's main module again,
and a worker whose parent was killed ends at its next write.
"""

import gc
import os
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from runctl.api.schemas.data import ReadPlan
from runctl.client.data import DataMethods
from runctl.client.export_progress import BlockReporter, WrittenBlock
from runctl.client.settings import ClientSettings
from runctl.node.memory import retain_freed_memory

MAX_WORKER_COUNT = 8


def run_workers(settings: ClientSettings, plan: ReadPlan, paths: dict[str, Path], report_blocks: BlockReporter) -> None:
    """Write each module to its entry in `paths`. Every worker has ended when this returns or raises."""
    workers: list[subprocess.Popen[bytes]] = []
    cancelled = threading.Event()

    def run_worker(index: int, module: str) -> None:
        # The workers prefer different API servers, each of which is limited by one core too.
        first_index = index % len(settings.endpoints)
        endpoints = settings.endpoints[first_index:] + settings.endpoints[:first_index]
        with subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            # NumPy would otherwise start a spinning thread per core.
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            # Only the parent handles an interrupt from the terminal.
            process_group=0,
        ) as worker:
            assert worker.stdin and worker.stdout
            workers.append(worker)
            if cancelled.is_set():
                worker.kill()
                return
            module_plan = plan.model_copy(update={"logs": [log for log in plan.logs if log.module == module]})
            with worker.stdin:
                pickle.dump((replace(settings, endpoints=endpoints), module_plan, module, paths[module]), worker.stdin)
            with suppress(EOFError):
                while isinstance(message := pickle.load(worker.stdout), list):
                    report_blocks(message)
                raise message
        if worker.returncode:
            raise ChildProcessError(f"the worker for module={module} ended with code {worker.returncode}")

    with ThreadPoolExecutor(min(MAX_WORKER_COUNT, os.cpu_count() or 1)) as executor:
        try:
            for future in as_completed([executor.submit(run_worker, *job) for job in enumerate(paths)]):
                future.result()
        finally:
            cancelled.set()
            for worker in workers:
                worker.kill()


def send_message(message: list[WrittenBlock] | Exception) -> None:
    try:
        pickle.dump(message, sys.stdout.buffer)
        sys.stdout.buffer.flush()
    except BrokenPipeError:
        os._exit(1)


def run_job() -> None:
    from runctl.client.export_module import ModuleExport

    # Collections, including those at exit, then skip the imported objects.
    gc.freeze()
    retain_freed_memory()
    settings, plan, module, path = pickle.load(sys.stdin.buffer)
    try:
        ModuleExport(plan, DataMethods(settings).read_logs, send_message).write_file(module, path)
    except Exception as error:
        send_message(error)
        sys.exit(1)


if __name__ == "__main__":
    run_job()
