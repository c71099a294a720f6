"""Client methods for API tokens."""

from runctl.api.schemas.base import generate_request_id
from runctl.api.schemas.tokens import CreatedToken, CreateTokenRequest, Principal, RevokeTokenRequest, Role, TokenInfo
from runctl.client.base import ClientBase


class TokenMethods(ClientBase):
    def get_identity(self) -> Principal:
        return self.get("/identity", Principal)

    def list_tokens(self) -> list[TokenInfo]:
        return self.get("/tokens", list[TokenInfo])

    def create_token(self, name: str, role: Role, *, request_id: str | None = None) -> CreatedToken:
        body = CreateTokenRequest(name=name, role=role, request_id=request_id or generate_request_id())
        return self.post("/tokens", CreatedToken, body)

    def revoke_token(self, name: str, *, request_id: str | None = None) -> TokenInfo:
        body = RevokeTokenRequest(name=name, request_id=request_id or generate_request_id())
        return self.post("/tokens/revoke", TokenInfo, body)
