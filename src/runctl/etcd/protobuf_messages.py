"""The part of etcd's gRPC schema that the client uses. The method NAME has NAMERequest and NAMEResponse."""

from typing import Any

from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.message import Message

_Field = descriptor_pb2.FieldDescriptorProto
_SCALAR_TYPES = {
    "bool": _Field.TYPE_BOOL,
    "bytes": _Field.TYPE_BYTES,
    "id": _Field.TYPE_UINT64,
    "int": _Field.TYPE_INT64,
    "str": _Field.TYPE_STRING,
}

# For each field, its number and type. A trailing * marks a repeated field. Enumerations are integers.
_SCHEMA: dict[str, dict[str, tuple[int, str]]] = {
    "Header": {"cluster_id": (1, "id"), "member_id": (2, "id"), "revision": (3, "int")},
    "KeyValue": {"key": (1, "bytes"), "mod_revision": (3, "int"), "value": (5, "bytes")},
    "RangeRequest": {
        "key": (1, "bytes"),
        "range_end": (2, "bytes"),
        "limit": (3, "int"),
        "revision": (4, "int"),
        "sort_order": (5, "int"),
        "serializable": (7, "bool"),
        "min_mod_revision": (10, "int"),
    },
    "DeleteRangeRequest": {"key": (1, "bytes")},
    "PutRequest": {"key": (1, "bytes"), "value": (2, "bytes")},
    "Compare": {"target": (2, "int"), "key": (3, "bytes"), "mod_revision": (6, "int")},
    "Operation": {
        "request_range": (1, "RangeRequest"),
        "request_put": (2, "PutRequest"),
        "request_delete_range": (3, "DeleteRangeRequest"),
        "request_txn": (4, "TxnRequest"),
    },
    "TxnRequest": {"compare": (1, "Compare*"), "success": (2, "Operation*"), "failure": (3, "Operation*")},
    "RangeResponse": {"kvs": (2, "KeyValue*"), "more": (3, "bool"), "count": (4, "int")},
    "OperationResponse": {"response_range": (1, "RangeResponse"), "response_txn": (4, "TxnResponse")},
    "TxnResponse": {"header": (1, "Header"), "succeeded": (2, "bool"), "responses": (3, "OperationResponse*")},
    "StatusRequest": {},
    "StatusResponse": {
        "header": (1, "Header"),
        "version": (2, "str"),
        "dbSize": (3, "int"),
        "leader": (4, "id"),
        "raftIndex": (5, "int"),
        "raftTerm": (6, "int"),
        "raftAppliedIndex": (7, "int"),
        "errors": (8, "str*"),
        "dbSizeInUse": (9, "int"),
        "isLearner": (10, "bool"),
    },
    "WatchCreateRequest": {"key": (1, "bytes"), "range_end": (2, "bytes"), "start_revision": (3, "int")},
    "WatchRequest": {"create_request": (1, "WatchCreateRequest")},
    "WatchEvent": {"is_deletion": (1, "bool"), "kv": (2, "KeyValue")},
    "WatchResponse": {"canceled": (4, "bool"), "compact_revision": (5, "int"), "events": (11, "WatchEvent*")},
    "Member": {
        "ID": (1, "id"),
        "name": (2, "str"),
        "peerURLs": (3, "str*"),
        "clientURLs": (4, "str*"),
        "isLearner": (5, "bool"),
    },
    "MemberListRequest": {},
    "MemberAddRequest": {"peerURLs": (1, "str*"), "isLearner": (2, "bool")},
    "MemberRemoveRequest": {"ID": (1, "id")},
    "MemberPromoteRequest": {"ID": (1, "id")},
    "MemberAddResponse": {"members": (3, "Member*")},
    **{f"Member{action}Response": {"members": (2, "Member*")} for action in ("List", "Remove", "Promote")},
    "AlarmRequest": {"action": (1, "int"), "memberID": (2, "id"), "alarm": (3, "int")},
    "CompactRequest": {"revision": (1, "int")},
    "DefragmentRequest": {},
    "MoveLeaderRequest": {"targetID": (1, "id")},
    **{f"{name}Response": {} for name in ("Alarm", "Compact", "Defragment", "MoveLeader")},
}


def _build_message_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto")
    for name, fields in _SCHEMA.items():
        message = file.message_type.add(name=name)
        for field_name, (number, type_name) in fields.items():
            label = _Field.LABEL_REPEATED if type_name.endswith("*") else _Field.LABEL_OPTIONAL
            field = message.field.add(name=field_name, number=number, label=label)
            item_type_name = type_name.removesuffix("*")
            if item_type_name in _SCALAR_TYPES:
                field.type = _SCALAR_TYPES[item_type_name]
            else:
                field.type, field.type_name = _Field.TYPE_MESSAGE, item_type_name
    return message_factory.GetMessages([file])


MESSAGE_CLASSES = _build_message_classes()


def convert_message(message: Message) -> dict[str, Any]:
    """Return the fields that are set. Unlike protobuf's own conversion, this leaves bytes unencoded."""
    fields = {}
    for field, value in message.ListFields():
        if field.message_type:
            value = list(map(convert_message, value)) if field.is_repeated else convert_message(value)
        elif field.is_repeated:
            value = list(value)
        elif field.type == _SCALAR_TYPES["id"]:
            value = str(value)
        fields[field.name] = value
    return fields
