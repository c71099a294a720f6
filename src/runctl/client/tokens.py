"""Client methods for API tokens."""

from runctl.api.schemas.credentials import CredentialsStatus
from runctl.api.schemas.tokens import CreatedToken, CreateTokenRequest, Principal, RevokeTokenRequest, Role, TokenInfo
from runctl.client.base import ClientBase, build_command


class TokenMethods(ClientBase):
    def get_identity(self) -> Principal:
        return self.get("/identity", Principal)

    def list_tokens(self) -> list[TokenInfo]:
        return self.get("/tokens", list[TokenInfo])

    def create_token(self, name: str, role: Role, *, request_id: str | None = None) -> CreatedToken:
        body = build_command(CreateTokenRequest, request_id, name=name, role=role)
        return self.post("/tokens", CreatedToken, body)

    def revoke_token(self, name: str, *, request_id: str | None = None) -> TokenInfo:
        body = build_command(RevokeTokenRequest, request_id, name=name)
        return self.post("/tokens/revoke", TokenInfo, body)

    def get_credentials_status(self) -> CredentialsStatus:
        return self.get("/credentials", CredentialsStatus)
