"""What all followers on one API server share."""

import contextlib

from runctl.api_server.context import ApiContext
from runctl.api_server.removed_slots import RemovedSlotReader
from runctl.followers.following import SavedBatchReader, SavedTickWatcher
from runctl.followers.live import LiveSource
from runctl.followers.saved_source import FollowerSource


class FollowerReads:
    def __init__(self, context: ApiContext) -> None:
        node_context = context.node_context
        self.saved = FollowerSource(lambda: context.spec, context.controller, node_context.network, context.peers)
        self.watcher = SavedTickWatcher(self.saved)
        self.batches = SavedBatchReader()
        self.live = LiveSource(node_context, lambda: context.spec, context.clock, self.saved)
        self.removed = RemovedSlotReader(context)

    async def run(self) -> None:
        with contextlib.closing(self.live), contextlib.closing(self.batches), contextlib.closing(self.removed):
            await self.watcher.run()
