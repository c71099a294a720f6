"""Commands for API tokens."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from runctl.api.schemas.tokens import Principal, Role
from runctl.cli.options import RequestIdOption, check_output_file, create_client
from runctl.cli.output import print_result, print_table
from runctl.client.settings import write_client_settings


def list_tokens() -> None:
    """List the API tokens, without their secrets."""
    print_table(create_client().list_tokens(), ["name", "role", "created_by", "created_time", "revoked_time"])


def create_token(
    name: Annotated[str, typer.Argument(help="The person or program. Events show this name.")],
    role: Annotated[Role, typer.Option(help="What the token may do.")],
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write a client configuration instead of printing the token.")
    ] = None,
    request_id: RequestIdOption = None,
) -> None:
    """Create an API token."""
    if output:
        check_output_file(output)
    client = create_client()
    created = client.create_token(name, role, request_id=request_id)
    if output:
        write_client_settings(output, msgspec.structs.replace(client.settings, token=created.token))
        print_result(Principal(name=created.name, role=role), f"Wrote the {role} token {created.name} to {output}.")
    else:
        print_result(created, created.token)


def revoke_token(name: str, request_id: RequestIdOption = None) -> None:
    """Revoke an API token on every API server."""
    revoked = create_client().revoke_token(name, request_id=request_id)
    print_result(revoked, f"Revoked token {revoked.name}.")
