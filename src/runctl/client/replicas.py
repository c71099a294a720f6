"""Client methods for replicas of declared processes."""

import time
import uuid

from runctl.api.schemas.replicas import CheckpointInfo, CheckpointRequest, FollowRequest, ReplicaAlarmRequest, SlotShare
from runctl.client.base import DEFAULT_TIMEOUT_S, ClientBase, quote_segment
from runctl.model.blocks import Block, decode_blocks

# A server with a slow CPU or a lossy link still answers probes. After so slow a batch, the next server gets a turn.
_SLOW_LIVE_BATCH_S = 0.5
# All clients and forks of a program write one alarm, so the monotonic clock numbers their requests.
_ALARM_SENDER_ID = uuid.uuid4().hex


class ReplicaMethods(ClientBase):
    def read_unread_ranges(self, request: FollowRequest) -> list[Block]:
        """Return parts of `request.unread`, by slot and tick. The list is empty if none is within `wait_s`."""
        content = request.model_dump_json().encode()
        first_index, start_time = self._preferred_index, time.monotonic()
        body = self._send_with_failover("POST", "/follow", content, DEFAULT_TIMEOUT_S, True)
        is_slow = body and time.monotonic() - start_time > _SLOW_LIVE_BATCH_S
        if request.live and is_slow and self._preferred_index == first_index:
            self._preferred_index = (first_index + 1) % len(self._endpoints)
        return list(decode_blocks(body))

    def save_checkpoint(self, request: CheckpointRequest) -> CheckpointInfo:
        return self.post("/replica/checkpoint", CheckpointInfo, request, is_idempotent=True)

    def get_slot_share(self, slots: str | None = None) -> SlotShare:
        """Return what `save_checkpoint` would on a first start. This needs no etcd."""
        return self.get("/replica/share", SlotShare, {"slots": slots})

    def get_checkpoint(self, name: str) -> CheckpointInfo:
        return self.get(f"/processes/{quote_segment(name)}/checkpoint", CheckpointInfo)

    def set_replica_alarm(self, cause: str, remedy: str = "", *, is_feed_silent: bool = False) -> None:
        """Raise the alarm `process_alarm/PROCESS` for the calling replica. An empty `cause` clears it."""
        request = ReplicaAlarmRequest(
            cause=cause,
            remedy=remedy,
            is_feed_silent=is_feed_silent,
            sender_id=_ALARM_SENDER_ID,
            sequence_number=time.monotonic_ns() // 1000,
        )
        self.post("/replica/alarm", type(None), request, is_idempotent=True)
