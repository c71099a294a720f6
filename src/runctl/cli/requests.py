"""The `abandon` command."""

from runctl.api.errors import CommandRefusedError
from runctl.cli.options import create_client
from runctl.cli.output import print_result


def abandon_request(request_id: str) -> None:
    """Keep a command whose outcome is unknown from being applied later."""
    result = create_client().abandon_request(request_id)
    if not result.is_abandoned:
        raise CommandRefusedError(
            f"the command has a result already; repeat it with --request-id {request_id} to see it"
        )
    print_result(result, f"Abandoned request {request_id}.")
