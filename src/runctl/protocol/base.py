"""The base classes of all messages.

A message that a front-end or another release must understand states its `type_code`. Any other has the CRC-32 of its
class name, and may be renamed together with a new protocol version. A receiver ignores unknown fields, so a later
release may append fields that have defaults.
"""

import zlib
from typing import ClassVar, Generic, TypeVar

from msgspec import Struct

from runctl.model.chunks import Chunk

MESSAGE_TYPES: dict[int, type["Message"]] = {}


class Message(Struct):
    type_code: ClassVar[int]
    # Whether the message can hold secrets, so that its frames are encrypted.
    is_confidential: ClassVar[bool] = False

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        cls.type_code = vars(cls).get("type_code") or zlib.crc32(cls.__name__.encode())
        if MESSAGE_TYPES.setdefault(cls.type_code, cls) is not cls:
            raise TypeError(f"message {cls.__name__} has the type code of {MESSAGE_TYPES[cls.type_code]}")

    def list_chunks(self) -> list[Chunk]:
        """A message of bulk data returns its chunks in the order of their encoding, to be verified in one pass."""
        return []


ReplyT = TypeVar("ReplyT", bound=Message)


class Request(Message, Generic[ReplyT]):
    """A message that is answered with a `ReplyT`."""


class Done(Message):
    """The reply of a handler that returns None."""

    type_code: ClassVar[int] = 0xB01F4F95


class Refusal(Message):
    """The reply of a handler that raises RefusedError."""

    type_code: ClassVar[int] = 0x55D9CAD6
    code: str
    reason: str
