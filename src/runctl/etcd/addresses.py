"""Where the etcd members and their supervisors listen."""

from runctl.model.identifiers import Address, NodeKind, format_url
from runctl.model.spec import ETCD_PEER_PORT_OFFSET, ETCD_SUPERVISOR_PORT_OFFSET, PORT_OFFSETS, ClusterSpec, ServerSpec


def list_member_servers(spec: ClusterSpec) -> list[ServerSpec]:
    return [server for server in spec.servers if NodeKind.ETCD in server.roles]


def get_client_address(server: ServerSpec) -> Address:
    return Address(server.host, server.base_port + PORT_OFFSETS[NodeKind.ETCD])


def get_peer_address(server: ServerSpec) -> Address:
    return Address(server.host, server.base_port + ETCD_PEER_PORT_OFFSET)


def get_supervisor_address(server: ServerSpec) -> Address:
    return Address(server.host, server.base_port + ETCD_SUPERVISOR_PORT_OFFSET)


def get_client_url(server: ServerSpec) -> str:
    return format_url(get_client_address(server))


def get_peer_url(server: ServerSpec) -> str:
    return format_url(get_peer_address(server))
