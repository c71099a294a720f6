"""The response that carries a page of blocks."""

from collections.abc import Iterable, Iterator, Sequence

from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from runctl.api.schemas.base import TRY_NEXT_HEADER
from runctl.api.schemas.data import BINARY_MEDIA_TYPE
from runctl.model.blocks import Block, encode_blocks

# TLS copies each write several times. At this size the copies stay in the core's cache.
WRITE_BYTES = 256 * 2**10


class BlocksResponse(Response):
    def __init__(self, blocks: Sequence[Block], is_partial: bool = False) -> None:
        """With `is_partial`, the client sends its next request to another API server."""
        headers = {"Content-Length": str(sum(block.size_bytes for block in blocks))}
        if is_partial:
            headers[TRY_NEXT_HEADER] = "1"
        super().__init__(headers=headers, media_type=BINARY_MEDIA_TYPE)
        self.blocks = blocks

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        await send({"type": "http.response.start", "status": self.status_code, "headers": self.raw_headers})
        for body in _regroup_buffers(encode_blocks(self.blocks)):
            await send({"type": "http.response.body", "body": body, "more_body": len(body) == WRITE_BYTES})


def _regroup_buffers(buffers: Iterable[bytes | memoryview]) -> Iterator[bytes]:
    """Yield the concatenation of `buffers` in parts of WRITE_BYTES, and then a shorter part, which may be empty."""
    views: list[memoryview] = []
    missing_bytes = WRITE_BYTES
    for buffer in buffers:
        view = memoryview(buffer)
        while len(view) >= missing_bytes:
            yield b"".join([*views, view[:missing_bytes]])
            views, view, missing_bytes = [], view[missing_bytes:], WRITE_BYTES
        views.append(view)
        missing_bytes -= len(view)
    yield b"".join(views)
