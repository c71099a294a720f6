"""Client methods for the configuration file."""

from runctl.api.schemas.config import ApplyRequest, ApplyResult, ConfigText, ConfigVersion, RollbackRequest
from runctl.client.base import ClientBase, build_command


class ConfigMethods(ClientBase):
    def apply_config(
        self,
        text: str,
        filename: str = "configuration",
        *,
        expected_generation: int | None = None,
        dry_run: bool = False,
        request_id: str | None = None,
    ) -> ApplyResult:
        body = build_command(
            ApplyRequest,
            request_id,
            text=text,
            filename=filename,
            expected_generation=expected_generation,
            dry_run=dry_run,
        )
        return self.post("/config", ApplyResult, body)

    def roll_back_config(
        self,
        generation: int | None = None,
        *,
        expected_generation: int | None = None,
        dry_run: bool = False,
        request_id: str | None = None,
    ) -> ApplyResult:
        """Apply the file of `generation`, or else the one before `expected_generation`."""
        body = build_command(
            RollbackRequest, request_id, generation=generation, expected_generation=expected_generation, dry_run=dry_run
        )
        return self.post("/config/rollback", ApplyResult, body)

    def get_config(self, generation: int | None = None) -> ConfigText:
        return self.get("/config", ConfigText, {"generation": generation})

    def list_config_versions(self) -> list[ConfigVersion]:
        return self.get("/config/versions", list[ConfigVersion])
