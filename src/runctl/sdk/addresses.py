"""The addresses of this process and of others."""

import logging
import os
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from runctl.api.schemas.processes import ReplicaAddress

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.5


def get_listen_address(port_name: str) -> tuple[str, int]:
    """Return the host and the port that the agent has allocated to this replica."""
    from runctl.model.processes import format_port_variable

    if (variable := format_port_variable(port_name)) not in os.environ:
        raise RuntimeError(f"{variable} is not set; list {port_name!r} in this process's `ports`")
    return os.environ["RUNCTL_HOST"], int(os.environ[variable])


def resolve_process(name: str, port_name: str | None = None) -> "list[ReplicaAddress]":
    """Call `Client.resolve_process` with the credentials that the agent gave this process."""
    from runctl.client.processes import ProcessMethods

    with ProcessMethods.from_file() as client:
        return client.resolve_process(name, port_name)


def follow_addresses(name: str, port_name: str | None = None) -> "Iterator[list[ReplicaAddress]]":
    """Yield the result of `resolve_process` now and after each change. A control-plane outage yields nothing."""
    from runctl.api.errors import UnavailableError
    from runctl.client.processes import ProcessMethods

    addresses = None
    with ProcessMethods.from_file() as client:
        while True:
            try:
                if addresses != (addresses := client.resolve_process(name, port_name)):
                    yield list(addresses)
            except UnavailableError as error:
                logger.warning("cannot resolve process %s; retrying: %s", name, error)
            time.sleep(POLL_INTERVAL_S)
