"""Client methods for the cluster's status."""

from runctl.api.schemas.status import ClusterStatus
from runctl.client.base import ClientBase


class StatusMethods(ClientBase):
    def get_status(self) -> ClusterStatus:
        return self.get("/status", ClusterStatus)
