"""Follows one replica's share of a set of slots, from its checkpoint."""

import json
import logging
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.replicas import CheckpointInfo, CheckpointRequest, FollowRequest
from runctl.client.replicas import ReplicaMethods
from runctl.model.blocks import Block, SavedFragment, iterate_records
from runctl.model.gaps import Gap
from runctl.model.identifiers import SlotId, StreamName
from runctl.model.ticks import subtract_ranges

logger = logging.getLogger(__name__)

CHECKPOINT_INTERVAL_S = 1.0
# After a batch of this size, more data is probably saved already.
_BACKLOG_BATCH_BYTES = 2**20

Batch = dict[SlotId, list[SavedFragment | Gap]]


class SlotFollower:
    """An endless iterable of batches. A batch counts as processed when the next one is requested.

    `state` is stored as JSON together with the position, so after a restart it reflects each record exactly once.
    """

    def __init__(self, client: ReplicaMethods, slots: str | None = None, stream: StreamName = "reduced") -> None:
        self._client = client
        self._selection = slots
        self._stream = stream
        while (checkpoint := self._save_checkpoint(CheckpointRequest(slots=slots, stream=stream))) is None:
            pass
        self._unread = checkpoint.unread
        self.state: dict[str, Any] = json.loads(checkpoint.state)

    @property
    def slots(self) -> list[SlotId]:
        """This replica's share. It changes with the number of replicas and with the cluster's slots."""
        return list(self._unread)

    def __iter__(self) -> Iterator[Batch]:
        save: Future[CheckpointInfo | None] | None = None
        save_time = time.monotonic()
        blocks: list[Block] = []
        # Checkpoints are saved in the background, so that a slow etcd delays no data.
        with ThreadPoolExecutor(1, "checkpoint") as executor:
            while True:
                if save and save.done():
                    if checkpoint := save.result():
                        self._unread = {
                            slot: self._unread.get(slot, ranges) for slot, ranges in checkpoint.unread.items()
                        }
                    save = None
                if save is None and time.monotonic() - save_time >= CHECKPOINT_INTERVAL_S:
                    save, save_time = executor.submit(self._save_checkpoint, self._build_checkpoint()), time.monotonic()
                has_backlog = sum(block.size_bytes for block in blocks) >= _BACKLOG_BATCH_BYTES
                if blocks := self._read_blocks(0.0 if has_backlog else CHECKPOINT_INTERVAL_S):
                    yield self._consume_blocks(blocks)

    def _consume_blocks(self, blocks: list[Block]) -> Batch:
        batch: Batch = defaultdict(list)
        for block in blocks:
            batch[block.slot] += iterate_records(block)
            self._unread[block.slot] = subtract_ranges(self._unread[block.slot], [(block.start_tick, block.end_tick)])
        return dict(batch)

    def _build_checkpoint(self) -> CheckpointRequest:
        state = json.dumps(self.state, separators=(",", ":"))
        return CheckpointRequest(slots=self._selection, stream=self._stream, unread=dict(self._unread), state=state)

    def _save_checkpoint(self, request: CheckpointRequest) -> CheckpointInfo | None:
        try:
            return self._client.save_checkpoint(request)
        except (UnavailableError, OutcomeUnknownError) as error:
            logger.warning("the checkpoint is unavailable; retrying: %s", error)
            return None

    def _read_blocks(self, wait_s: float) -> list[Block]:
        request = FollowRequest(stream=self._stream, unread=self._unread, wait_s=wait_s)
        try:
            return self._client.read_unread_ranges(request)
        except (UnavailableError, OutcomeUnknownError) as error:
            logger.warning("cannot read the followed slots; retrying: %s", error)
            return []
