"""The distribution of writers over storage nodes whose disks fill up."""

from collections import Counter

from msgspec.structs import replace

from runctl.log.replicas import ReplicaSelector
from runctl.model.identifiers import Address
from runctl.protocol.leases import StorageMap, StorageNode
from runctl.protocol.storage import Priority


def test_writers_are_balanced_after_every_node_has_reached_its_dump_reserve():
    names = "abcdefgh"
    writer_counts = Counter()
    for process_index in range(len(names)):
        nodes = [StorageNode(name, Address(name, 7405), name, None, boot_id=1) for name in names]
        selector = ReplicaSelector()
        selector.set_process_index(process_index)
        selector.set_storage_map(StorageMap(nodes, replica_count=2))
        replicas = selector.selection
        for index, node in enumerate(nodes):
            nodes[index] = replace(node, min_priority=Priority.DUMP)
            selector.set_storage_map(StorageMap(nodes, replica_count=2))
            if selector.should_replace(replicas):
                replicas = selector.selection
        assert not selector.should_replace(replicas)
        writer_counts.update(replica.node for replica in replicas)
    assert writer_counts == dict.fromkeys(names, 2)
