from runctl.log.replicas import ReplicaSelector
from runctl.model.identifiers import Address
from runctl.protocol.leases import StorageMap, StorageNode
from runctl.protocol.storage import Priority


def build_storage_map(full_node=None):
    priorities = {name: Priority.ESSENTIAL if name == full_node else Priority.RUN for name in "abc"}
    return StorageMap([StorageNode(name, Address(name, 1), name, None, 1, priorities[name]) for name in priorities], 2)


def test_old_suspicion_does_not_keep_a_writer_on_a_full_node():
    selector = ReplicaSelector()
    selector.set_storage_map(build_storage_map())
    selector.suspect_node("c", 0.0)
    assert {replica.node for replica in selector.selection} == {"a", "b"}
    selector.set_storage_map(build_storage_map(full_node="a"))
    assert {replica.node for replica in selector.selection} == {"b", "c"}
