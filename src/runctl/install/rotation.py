"""Refuses a phase of a rotation until the cluster has finished the previous one.

Credentials that are two phases apart reject each other. If `activate` were written while a server still lacked
`prepare`, the restart that follows would cut that server off, and the files that it needs would no longer exist.
"""

from pathlib import Path

from msgspec.structs import replace

from runctl.api.errors import ApiError, CommandRefusedError, UnauthenticatedError
from runctl.api.schemas.credentials import CredentialsStatus
from runctl.client.settings import ClientSettings
from runctl.model.health import format_names
from runctl.node.credentials import NEXT_EXPERT_TOKEN_FILE, RotationPhase, compute_credentials_id, read_expert_token


def check_rotation_readiness(credentials_directory: Path, settings: ClientSettings, phase: RotationPhase) -> None:
    if phase is RotationPhase.PREPARE:
        # It only adds to what is accepted, so it cannot cut anything off.
        return
    try:
        status = _fetch_status(credentials_directory, settings)
        blockers = list_blockers(status, compute_credentials_id(credentials_directory))
    except ApiError as error:
        blockers = [f"the cluster cannot be checked: {error}"]
    if blockers:
        raise CommandRefusedError(
            f"the cluster is not ready for the rotation phase '{phase}': {'; '.join(blockers)}. "
            "With --force, whatever is not ready is locked out until it is stopped and given the new files."
        )


def list_blockers(status: CredentialsStatus, expected_id: str) -> list[str]:
    outdated = [name for key, names in status.processes_by_id.items() if key != expected_id for name in names]
    findings = [
        ("still on earlier credentials", outdated, "copy the bundles, and use `runctl restart cluster`"),
        ("unreachable servers", status.unreachable_servers, "start them with their current bundles"),
        ("front-ends that reject the new key", status.rejecting_frontends, "give them frontend.key"),
        ("unreachable front-ends", status.unreachable_frontends, "start them with the current frontend.key"),
    ]
    return [f"{label}: {format_names(sorted(names))} ({remedy})" for label, names, remedy in findings if names]


def _fetch_status(credentials_directory: Path, settings: ClientSettings) -> CredentialsStatus:
    # Every agent imports this package, and needs no HTTP client.
    from runctl.client.client import Client

    try:
        with Client(settings) as client:
            return client.get_credentials_status()
    except UnauthenticatedError:
        if not (credentials_directory / NEXT_EXPERT_TOKEN_FILE).exists():
            raise
    # The old token may have been revoked, which can be the reason for the rotation.
    with Client(replace(settings, token=read_expert_token(credentials_directory, NEXT_EXPERT_TOKEN_FILE))) as client:
        return client.get_credentials_status()
