"""What can be wrong with a front-end, or with one of its streams."""

from enum import StrEnum


class FrontendFault(StrEnum):
    UNREACHABLE = "unreachable"
    INVALID_REPLY = "invalid_reply"
    CLOCK_STOPPED = "clock_stopped"
    CLOCK_OFFSET = "clock_offset"
    UNKNOWN_STREAM = "unknown_stream"
    LINK_DOWN = "link_down"
    CHUNK_CHECKSUM = "chunk_checksum"
    PAYLOAD_CHECKSUM = "payload_checksum"
    LATENCY = "latency"

    @property
    def description(self) -> str:
        """The predicate of a sentence whose subject is a list of slots."""
        return _DESCRIPTIONS[self]

    @property
    def condition_key(self) -> str:
        return f"slots_frontend_{self}"

    @property
    def blocks_reading(self) -> bool:
        """With any other fault, the data is still read and saved."""
        return self not in (FrontendFault.PAYLOAD_CHECKSUM, FrontendFault.LATENCY)

    @property
    def may_depend_on_reader(self) -> bool:
        """Whether the cause can be the reader's network path, so that another server might succeed."""
        return self in (FrontendFault.UNREACHABLE, FrontendFault.CHUNK_CHECKSUM)


_DESCRIPTIONS = {
    FrontendFault.UNREACHABLE: "get no data from their front-end",
    FrontendFault.INVALID_REPLY: "get replies that violate the front-end protocol",
    FrontendFault.CLOCK_STOPPED: "get no data because their front-end's clock or rings have stopped",
    FrontendFault.CLOCK_OFFSET: "get no data because their front-end's clock is wrong by more than the ring depth",
    FrontendFault.UNKNOWN_STREAM: "have a stream that their front-end does not know",
    FrontendFault.LINK_DOWN: "get only gaps from their front-end, as when a detector link is down",
    FrontendFault.CHUNK_CHECKSUM: "get chunks with wrong checksums from their front-end, which cannot be saved",
    FrontendFault.PAYLOAD_CHECKSUM: "get fragments with wrong payload checksums, which are saved as they arrive",
    FrontendFault.LATENCY: "get data later than their front-end's stated max_latency_ticks",
}
