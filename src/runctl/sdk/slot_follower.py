"""Follows one replica's share of a set of slots, from its checkpoint."""

import contextlib
import copy
import logging
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from typing import Any

from runctl.api.errors import OutcomeUnknownError, UnavailableError
from runctl.api.schemas.replicas import CheckpointInfo, CheckpointRequest, FollowRequest
from runctl.client.replicas import ReplicaMethods
from runctl.model.blocks import Block, SavedFragment, iterate_records, raise_epochs
from runctl.model.followers import EMPTY_STATE, UnreadRanges, clip_unread, merge_slot_epochs
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import SlotId, StreamName
from runctl.model.ticks import MIN_TICK, subtract_ranges
from runctl.sdk.clock_steps import ClockStepTracker
from runctl.sdk.follower_state import decode_state, encode_state

logger = logging.getLogger(__name__)

CHECKPOINT_INTERVAL_S = 1.0
# After a stall, the first checkpoint still has the position from before it. The next one follows this much later,
# because until it does, the time since the stall counts as supernova dead time.
RECOVERY_CHECKPOINT_INTERVAL_S = 0.3
MIN_STALL_S = 2.5
# A follower that does not require its checkpoint starts without it after this long.
CHECKPOINT_WAIT_S = 0.5
# After a batch of this size, more data is probably readable already.
_BACKLOG_BATCH_BYTES = 2**20

Batch = dict[SlotId, list[SavedFragment | Gap]]


class SlotFollower:
    """An endless iterable of batches. A batch counts as processed when the next one is requested.

    `state` is stored together with the position, so after a restart it reflects each record exactly once.
    """

    def __init__(
        self,
        client: ReplicaMethods,
        slots: str | None = None,
        stream: StreamName = "reduced",
        *,
        live: bool = False,
        require_checkpoint: bool = True,
    ) -> None:
        self._client = client
        self._request = CheckpointRequest(slots=slots, stream=stream, live=live)
        # The checkpoint request in progress.
        self._save: Future[CheckpointInfo] | None = None
        # The position in the latest checkpoint request.
        self._reported_unread: UnreadRanges = {}
        # The last positions of the slots that have left the share since that request. `state` reflects them.
        self._released_unread: UnreadRanges = {}
        # Where a follower that started without its checkpoint began. It is None once the checkpoint has been read.
        self._provisional_start: UnreadRanges | None = None
        first_save = self._start_save(self._request)
        if wait([first_save], None if require_checkpoint else CHECKPOINT_WAIT_S).done:
            checkpoint = first_save.result()
        else:
            logger.warning("the checkpoint was not read within %g s; starting without it", CHECKPOINT_WAIT_S)
            checkpoint = _retry_until_available(lambda: client.get_slot_share(slots))
            self._save, self._provisional_start = first_save, dict(checkpoint.unread)
        # The copy has its own preferred API server, which a checkpoint that tries them all in turn does not change.
        self._data_client = copy.copy(client)
        self._unread = checkpoint.unread
        self._epochs = checkpoint.epochs
        self._end_ticks = checkpoint.end_ticks
        self._unknown_gaps = _build_unknown_gaps(checkpoint)
        self._clock_steps = ClockStepTracker(time.monotonic())
        self._clock_steps.restore_rewinds(checkpoint.rewinds, _measure_wall_offset())
        self._clock_steps.set_first_start(checkpoint.first_start, time.monotonic())
        self.state: dict[Any, Any] = decode_state(checkpoint.state)

    @property
    def slots(self) -> list[SlotId]:
        """This replica's share. It changes with the number of replicas and with the cluster's slots."""
        return list(self._unread)

    def __iter__(self) -> Iterator[Batch]:
        save_time, interval_s = time.monotonic(), CHECKPOINT_INTERVAL_S
        blocks: list[Block] = []
        while True:
            if self._save and self._save.done():
                self._adopt_checkpoint(self._save.result())
                self._save = None
            if self._unknown_gaps:
                batch, self._unknown_gaps = self._unknown_gaps, {}
                yield batch
            # This runs after every batch, so that a state that cannot be stored fails at the batch that caused it.
            encoded_state = encode_state(self.state)
            if self._save is None and (elapsed_s := time.monotonic() - save_time) >= interval_s:
                interval_s = RECOVERY_CHECKPOINT_INTERVAL_S if elapsed_s > MIN_STALL_S else CHECKPOINT_INTERVAL_S
                self._reported_unread, self._released_unread = self._released_unread | self._unread, {}
                update = {"unread": self._reported_unread, "epochs": dict(self._epochs), "state": encoded_state}
                rewinds = self._clock_steps.list_rewinds(_measure_wall_offset())
                request = self._request.model_copy(update=update | {"rewinds": rewinds})
                self._save, save_time = self._start_save(request), time.monotonic()
            has_backlog = sum(block.size_bytes for block in blocks) >= _BACKLOG_BATCH_BYTES
            try:
                blocks = self._read_blocks(0.0 if has_backlog else CHECKPOINT_INTERVAL_S)
            except (UnavailableError, OutcomeUnknownError) as error:
                logger.warning("cannot read the followed slots; retrying: %s", error)
                blocks = []
                continue
            batch = self._consume_blocks(blocks)
            if self._request.live:
                self._follow_clock_step()
            if batch:
                yield batch

    def _consume_blocks(self, blocks: list[Block]) -> Batch:
        batch: Batch = defaultdict(list)
        processed = self._clock_steps.record_blocks(self._unread, blocks, time.monotonic())
        for block in blocks:
            batch[block.slot] += iterate_records(raise_epochs(block, self._epochs))
            self._unread[block.slot] = subtract_ranges(self._unread[block.slot], [(block.start_tick, block.end_tick)])
        for slot, (start_tick, end_tick) in processed.items():
            self._unread[slot] = subtract_ranges(self._unread[slot], [(start_tick, end_tick)])
            batch[slot] = [record for record in batch[slot] if not start_tick < record.end_tick <= end_tick]
        return dict(batch)

    def _follow_clock_step(self) -> None:
        with contextlib.suppress(UnavailableError):
            self._clock_steps.rewind_positions(
                self._unread, lambda: self._data_client.get_slot_share(self._request.slots), time.monotonic()
            )

    def _start_save(self, request: CheckpointRequest) -> Future[CheckpointInfo]:
        """Save in a daemon thread, so that a slow etcd delays neither the data nor the program's exit."""
        future: Future[CheckpointInfo] = Future()

        def save_checkpoint() -> None:
            try:
                future.set_result(_retry_until_available(lambda: self._client.save_checkpoint(request)))
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=save_checkpoint, name="checkpoint", daemon=True).start()
        return future

    def _adopt_checkpoint(self, checkpoint: CheckpointInfo) -> None:
        """Take the share of the slots that `checkpoint` lists, such that `state` still reflects each record once."""
        self._epochs = merge_slot_epochs(checkpoint.unread, [self._epochs, checkpoint.epochs])
        self._end_ticks = checkpoint.end_ticks
        self._unknown_gaps = _build_unknown_gaps(checkpoint)
        start, self._provisional_start = self._provisional_start, None
        # Only for a slot that this follower has not read is the checkpoint's rewind the newer one.
        rewinds = {
            slot: rewind for slot, rewind in checkpoint.rewinds.items() if start is not None or slot not in self._unread
        }
        self._clock_steps.restore_rewinds(rewinds, _measure_wall_offset())
        self._clock_steps.set_first_start(checkpoint.first_start, time.monotonic())
        if start is None:
            # A slot that has not advanced since the request takes the reply's position, which may be a corrected one.
            advanced = {
                slot: ranges for slot, ranges in self._unread.items() if ranges != self._reported_unread.get(slot)
            }
            self._released_unread = {slot: advanced[slot] for slot in advanced.keys() - checkpoint.unread.keys()}
            self._unread = {slot: advanced.get(slot, ranges) for slot, ranges in checkpoint.unread.items()}
        elif checkpoint.state == EMPTY_STATE:
            # The stored state reflects no record, so the present one stays, and what it reflects is not read again.
            processed = {slot: subtract_ranges(ranges, self._unread[slot]) for slot, ranges in start.items()}
            self._unread = {
                slot: subtract_ranges(ranges, processed.get(slot, [])) for slot, ranges in checkpoint.unread.items()
            }
        else:
            logger.warning("resuming from the stored checkpoint; the records since this program's start will repeat")
            self._unread = checkpoint.unread
            self.state.clear()
            self.state.update(decode_state(checkpoint.state))

    def _read_blocks(self, wait_s: float) -> list[Block]:
        stream, live, unread = self._request.stream, self._request.live, clip_unread(self._unread, self._end_ticks)
        # Epoch 0 asks for the writers' epochs, which `_consume_blocks` raises.
        return self._data_client.read_unread_ranges(
            FollowRequest(stream=stream, live=live, unread=unread, epochs=dict.fromkeys(unread, 0), wait_s=wait_s)
        )


def _build_unknown_gaps(checkpoint: CheckpointInfo) -> Batch:
    return {
        slot: [Gap(MIN_TICK, checkpoint.unread[slot][0][0], GapReason.UNKNOWN)] for slot in checkpoint.unknown_slots
    }


def _measure_wall_offset() -> float:
    return time.time() - time.monotonic()


def _retry_until_available(send_request: Callable[[], CheckpointInfo]) -> CheckpointInfo:
    while True:
        try:
            return send_request()
        except (UnavailableError, OutcomeUnknownError) as error:
            logger.warning("the checkpoint is unavailable; retrying: %s", error)
