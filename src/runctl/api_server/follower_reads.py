"""What all followers on one API server share."""

import contextlib

from runctl.api_server.context import ApiContext
from runctl.archive.follower_source import FollowerSource
from runctl.archive.following import SavedBatchReader, SavedTickWatcher
from runctl.archive.live import LiveSource


class FollowerReads:
    def __init__(self, context: ApiContext) -> None:
        node_context = context.node_context
        self.saved = FollowerSource(lambda: context.spec, context.controller, node_context.network, context.peers)
        self.watcher = SavedTickWatcher(self.saved)
        self.batches = SavedBatchReader()
        self.live = LiveSource(node_context, lambda: context.spec, context.clock, self.saved)

    async def run(self) -> None:
        with contextlib.closing(self.live), contextlib.closing(self.batches):
            await self.watcher.run()
