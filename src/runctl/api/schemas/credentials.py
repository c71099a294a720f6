"""The credentials that the cluster is using."""

from runctl.api.schemas.base import ResponseModel


class CredentialsStatus(ResponseModel):
    # The agents and running processes, by the ID of the credentials with which they started.
    processes_by_id: dict[str, list[str]] = {}
    unreachable_servers: list[str] = []
    # Those that refuse the newest front-end key.
    rejecting_frontends: list[str] = []
    unreachable_frontends: list[str] = []
