"""Client methods for the cluster's status."""

from datetime import datetime

from runctl.api.schemas.status import ClusterStatus, StatusSample
from runctl.client.base import ClientBase


class StatusMethods(ClientBase):
    def get_status(self) -> ClusterStatus:
        return self.get("/status", ClusterStatus)

    def list_samples(self, since: datetime | None = None, *, limit: int | None = None) -> list[StatusSample]:
        return self.get("/status/history", list[StatusSample], {"since": since, "limit": limit})
