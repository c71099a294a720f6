"""Commands that run a front-end in the foreground, and read its counters."""

import logging
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import BadInputError
from runctl.cli.output import format_table, print_notice, print_result
from runctl.model.spec import FRONTEND_SETTINGS_VARIABLE

if TYPE_CHECKING:
    from runctl.gateway.processes import Producer
    from runctl.model.frontend_settings import FrontendSettings

SettingsFileOption = Annotated[
    Path | None,
    typer.Option("--file", "-f", metavar="FILE", help="The front-end's YAML file. Default: its agent's settings."),
]
KeyOption = Annotated[
    Path | None, typer.Option("--key", metavar="FILE", help="The cluster's frontend.key. Default: its agent's.")
]
RingDirectoryOption = Annotated[
    Path | None,
    typer.Option("--directory", metavar="DIR", help="For the rings. Default: /dev/shm/runctl-ring-HOST-PORT."),
]


def receive_udp(
    settings_path: SettingsFileOption = None, key_path: KeyOption = None, directory: RingDirectoryOption = None
) -> None:
    """Run a front-end that receives WIBEth frames, or others with declared header fields, over UDP."""
    _limit_numpy_threads()
    from runctl.gateway.udp import receive_port

    settings = load_frontend_settings(settings_path)
    if not settings.udp:
        raise BadInputError(f"{settings_path or 'the front-end'} has no `udp` list, which names the ports and sources")
    keys, directory = _prepare_frontend(settings, key_path, directory)
    producers = {f"UDP port {port.port}": partial(receive_port, settings, directory, port) for port in settings.udp}
    _run_frontend(settings, keys, directory, producers)


def replay_files(
    paths: Annotated[
        list[Path], typer.Argument(metavar="FILE...", exists=True, help="Exports, archive files or their directories.")
    ],
    address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Serve all slots here, in place of --file.")
    ] = None,
    pass_count: Annotated[
        int | None, typer.Option("--passes", metavar="N", min=1, help="Be quiet after N passes. Default: repeat.")
    ] = None,
    settings_path: SettingsFileOption = None,
    key_path: KeyOption = None,
    directory: RingDirectoryOption = None,
) -> None:
    """Run a front-end that plays exported files at their recorded pace, shifted to the present."""
    _limit_numpy_threads()
    from runctl.analysis import DamagedFileError, open_files
    from runctl.gateway.replay import fit_settings, play_files
    from runctl.model.frontend_settings import FrontendSettings

    if (address and settings_path) or not (address or settings_path or FRONTEND_SETTINGS_VARIABLE in os.environ):
        raise BadInputError("pass either --address or --file")
    with _report_bad_input(ValueError, DamagedFileError), open_files(paths) as files:
        if address:
            slots = tuple(files.list_slots())
            settings = FrontendSettings(address=address, slots=slots, reduced_bytes_per_s=1, raw_bytes_per_s=1)
        else:
            settings = load_frontend_settings(settings_path)
        settings = fit_settings(settings, files)
    keys, directory = _prepare_frontend(settings, key_path, directory)
    producer = partial(play_files, settings, directory, paths, pass_count)
    _run_frontend(settings, keys, directory, {"the replay": producer})


def serve_rings(
    settings_path: SettingsFileOption = None, key_path: KeyOption = None, directory: RingDirectoryOption = None
) -> None:
    """Run a front-end that serves the rings that other programs fill."""
    settings = load_frontend_settings(settings_path)
    _run_frontend(settings, *_prepare_frontend(settings, key_path, directory), {})


def show_counters(
    directory: Annotated[
        Path, typer.Argument(metavar="DIR", exists=True, file_okay=False, help="The ring directory on this machine.")
    ],
) -> None:
    """Show the frames that a front-end has accepted and refused since its rings were created."""
    from runctl.gateway.counters import read_port_counters, read_stream_counters

    counters = {"streams": read_stream_counters(directory), "ports": read_port_counters(directory)}
    if not counters["streams"]:
        raise BadInputError(f"{directory} holds no rings; a front-end prints its directory when it starts")
    rows = {kind: [{"name": name, **values} for name, values in items.items()] for kind, items in counters.items()}
    tables = [format_table(items, [(key, itemgetter(key)) for key in items[0]]) for items in rows.values() if items]
    print_result(rows, "\n\n".join(tables))


def load_frontend_settings(path: Path | None) -> "FrontendSettings":
    from runctl.config.document import Document
    from runctl.config.loader import read_config_text
    from runctl.model.frontend_settings import parse_frontend_settings
    from runctl.ring.directory import read_agent_settings

    if path is None and FRONTEND_SETTINGS_VARIABLE not in os.environ:
        raise BadInputError("pass --file, with the front-end's address, slots and rates")
    document = path and Document(read_config_text(path), str(path)).value
    if isinstance(document, dict) and "sites" in document:
        raise BadInputError(f"{path} describes a cluster; pass a file with the keys of one entry of its `frontends`")
    try:
        return parse_frontend_settings(document) if path else read_agent_settings()
    except ValueError as error:
        raise BadInputError(f"{path or FRONTEND_SETTINGS_VARIABLE}: {error}") from error


def read_key_option(path: Path | None) -> list[bytes]:
    from runctl.model.frontend_settings import KEY_VARIABLE
    from runctl.ring.directory import RingError, read_frontend_keys

    if path is None and KEY_VARIABLE not in os.environ:
        raise BadInputError("pass --key, with the file frontend.key from the cluster's credentials directory")
    with _report_bad_input(RingError):
        return read_frontend_keys(path)


def _limit_numpy_threads() -> None:
    """The producers are forked, so NumPy must not start threads."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"


@contextmanager
def _report_bad_input(*error_types: type[Exception]) -> Iterator[None]:
    try:
        yield
    except error_types as error:
        raise BadInputError(str(error)) from error


def _prepare_frontend(
    settings: "FrontendSettings", key_path: Path | None, directory: Path | None
) -> tuple[list[bytes], Path]:
    from runctl.ring.directory import create_ring_directory

    return read_key_option(key_path), create_ring_directory(settings, directory)


def _run_frontend(
    settings: "FrontendSettings", keys: list[bytes], directory: Path, producers: Mapping[str, "Producer"]
) -> None:
    from runctl.gateway.counters import read_port_counters
    from runctl.gateway.processes import run_gateway
    from runctl.model.formatting import format_count
    from runctl.node.files import raise_descriptor_limit
    from runctl.node.main import LOG_FORMAT
    from runctl.ring.clock import RingClock
    from runctl.ring.server import RingServer

    logging.basicConfig(level=logging.INFO, format=LOG_FORMAT)
    raise_descriptor_limit()
    clock = RingClock(directory, settings.utc_offset_s)
    server = RingServer(settings, directory, clock, partial(read_port_counters, directory))
    streams = format_count(len(settings.list_streams()), "stream")
    notice = f"Serving {streams} at {settings.address}; the rings are in {directory}."
    run_gateway(server, keys, producers, partial(print_notice, notice))
