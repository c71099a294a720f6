"""The base classes of all messages.

A message's type code is the CRC-32 of its class name, so class names are part of the wire format. A receiver ignores
unknown fields, so a later release may append fields that have defaults.
"""

import zlib
from typing import ClassVar, Generic, TypeVar

from msgspec import Struct

MESSAGE_TYPES: dict[int, type["Message"]] = {}


class Message(Struct):
    type_code: ClassVar[int]
    # Whether the message can hold secrets, so that its frames are encrypted.
    is_confidential: ClassVar[bool] = False

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        cls.type_code = zlib.crc32(cls.__name__.encode())
        if MESSAGE_TYPES.setdefault(cls.type_code, cls) is not cls:
            raise TypeError(f"message {cls.__name__} has the type code of {MESSAGE_TYPES[cls.type_code]}")


ReplyT = TypeVar("ReplyT", bound=Message)


class Request(Message, Generic[ReplyT]):
    """A message that is answered with a `ReplyT`."""


class Done(Message):
    """The reply of a handler that returns None."""


class Refusal(Message):
    """The reply of a handler that raises RefusedError."""

    code: str
    reason: str
