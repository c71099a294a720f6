"""The typed client: one base class per topic."""

from runctl.client.tokens import TokenMethods


class Client(
    TokenMethods,
):
    """A synchronous client of the HTTP API. Its methods raise the errors of `runctl.api.errors`."""
