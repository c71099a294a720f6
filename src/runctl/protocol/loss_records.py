"""Requests with which a cell's controller keeps copies of its loss index on agents, and reads them in a recovery."""

from runctl.model.gaps import Gap
from runctl.protocol.base import Done, Message, Request


class StoreLossRecords(Request[Done]):
    """Durably add these committed entries, which have their etcd keys."""

    losses: dict[str, Gap]


class LossRecordList(Message):
    losses: dict[str, Gap]


class GetLossRecords(Request[LossRecordList]):
    pass
