import os
import signal
import socket
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

from runctl.sim.bench.chaos.descriptors import ETCD_POOL_SIZE, list_unpooled_files
from runctl.sim.bench.chaos.resources import ResourceSampler
from runctl.sim.processes import SimulatedProcess

STANDARD_STREAM_COUNT = 3


def start_holder(stack, name, files, kind="storage"):
    """Start a process that holds `files` open."""
    descriptors = [file.fileno() for file in files]
    child = stack.enter_context(
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=descriptors, bufsize=0)
    )
    # After the echo, the dynamic loader has closed its files.
    child.stdin.write(b"\n")
    child.stdout.readline()
    return SimulatedProcess(pid=child.pid, name=name, kind=kind, server=name, rack="r1")


def test_only_the_first_connection_to_a_live_process_is_exempt():
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        dialled = [stack.enter_context(socket.create_connection(listener.getsockname())) for _ in range(5)]
        accepted = [stack.enter_context(listener.accept()[0]) for _ in dialled]
        client = start_holder(stack, "client", [*dialled, stack.enter_context(open(os.devnull))])
        pooled_peer = start_holder(stack, "pooled", accepted[:1])
        redialled_peer = start_holder(stack, "redialled", accepted[1:4])
        accepted[4].close()

        files = list_unpooled_files([client, pooled_peer, redialled_peer])

    extra_counts = {process.name: links.total() - STANDARD_STREAM_COUNT for process, links in files.items()}
    # The client has two duplicate connections, one whose peer is gone, and a file.
    assert extra_counts == {"client": 4, "pooled": 0, "redialled": 2}


def test_etcd_member_is_exempt_for_one_pool_per_client_which_counts_at_the_client():
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        address = listener.getsockname()
        dialled = [stack.enter_context(socket.create_connection(address)) for _ in range(ETCD_POOL_SIZE + 2)]
        accepted = [stack.enter_context(listener.accept()[0]) for _ in dialled]
        client, member = start_holder(stack, "client", dialled), start_holder(stack, "m", [listener, *accepted], "etcd")

        files = list_unpooled_files([client, member])

    # The member has its listener and two surplus connections.
    assert [files[process].total() - STANDARD_STREAM_COUNT for process in (client, member)] == [ETCD_POOL_SIZE + 1, 3]


def test_connection_counts_only_if_it_has_no_peer_in_two_scans():
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        client = start_holder(stack, "client", [stack.enter_context(socket.create_connection(listener.getsockname()))])
        processes = [client, start_holder(stack, "peer", [stack.enter_context(listener.accept()[0])])]
        sampler = ResourceSampler(SimpleNamespace(list_processes=lambda: processes))
        for _ in range(3):
            sampler.sample_processes()
            del processes[1:]

    assert [usage.open_file_count - STANDARD_STREAM_COUNT for usage in sampler.samples[client]] == [0, 1]


def test_connection_that_a_paused_process_cannot_close_counts_only_after_it_resumes():
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        client = start_holder(stack, "client", [stack.enter_context(socket.create_connection(listener.getsockname()))])
        processes = [client, start_holder(stack, "peer", [stack.enter_context(listener.accept()[0])])]
        sampler = ResourceSampler(SimpleNamespace(list_processes=lambda: processes))
        for _ in range(2):
            sampler.sample_processes()
        os.kill(client.pid, signal.SIGSTOP)
        stack.callback(os.kill, client.pid, signal.SIGCONT)
        os.waitpid(client.pid, os.WUNTRACED)
        del processes[1:]
        for _ in range(2):
            sampler.sample_processes()
        os.kill(client.pid, signal.SIGCONT)
        os.waitpid(client.pid, os.WCONTINUED)
        sampler.sample_processes()

    assert [usage.open_file_count - STANDARD_STREAM_COUNT for usage in sampler.samples[client]] == [0, 0, 0, 1]
