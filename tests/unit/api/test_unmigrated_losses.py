import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from runctl.api_server.loss_cache import LossCache
from runctl.etcd.keys import LOSSES
from runctl.etcd.store import Entry, StoreUnavailableError
from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Stream


def test_loss_index_of_format_1_is_unavailable_until_it_is_migrated():
    gap = Gap(10, 20, GapReason.RING_OVERRUN)
    listings = [
        ([Entry(LOSSES.build_key(0, stream, 10), LOSSES.encode(gap), 1)], 1) for stream in ("backfill", Stream.RAW)
    ]
    cache = LossCache(Mock(store=Mock(get_ranges=AsyncMock(side_effect=listings))))

    async def refresh_twice():
        with pytest.raises(StoreUnavailableError, match="backfill"):
            await cache.refresh_losses()
        await cache.refresh_losses()

    asyncio.run(refresh_twice())
    assert cache.list_losses([Mock(start_tick=0, capture_end_tick=30)]) == [(0, Stream.RAW, gap)]
