"""Silent packet drops in the hub: one nftables table for each network fault."""

import asyncio
import socket
from collections.abc import Collection, Iterator
from itertools import groupby, product
from typing import Any, NamedTuple

from pyroute2.netlink.nfnetlink.nftsocket import Cmp
from pyroute2.nftables.expressions import genex, verdict
from pyroute2.nftables.main import AsyncNFTables

_Expressions = list[dict[str, Any]]

_REGISTER = 1
_NETWORK_HEADER, _TRANSPORT_HEADER = 1, 2
# The offsets of the address in the IPv4 header, and of the port in the TCP or UDP header.
_SOURCE_OFFSETS, _DESTINATION_OFFSETS = (12, 0), (16, 2)
_VERDICT_DROP, _VERDICT_JUMP = 0, -3
_NUMGEN_RANDOM = 1
_BYTEORDER_HTON = 1
_RANDOM_MODULUS = 1_000_000


class Endpoint(NamedTuple):
    host: str
    # None means every port.
    port: int | None = None


class Flow(NamedTuple):
    sources: set[Endpoint]
    destinations: set[Endpoint]


def add_drop_rules(table: str, flows: list[Flow], all_hosts: Collection[str], loss_percent: float) -> None:
    """Drop `loss_percent` of the packets of `flows`. All rules take effect together, just before this returns."""
    asyncio.run(_add_table(table, flows, sorted(all_hosts, key=socket.inet_aton), loss_percent))


def delete_drop_rules(table: str) -> None:
    asyncio.run(_delete_table(table))


async def _add_table(table: str, flows: list[Flow], sorted_hosts: list[str], loss_percent: float) -> None:
    action = (_match_randomly(loss_percent) if loss_percent < 100 else []) + verdict(_VERDICT_DROP)
    jump_attributes = [("NFTA_VERDICT_CODE", _VERDICT_JUMP), ("NFTA_VERDICT_CHAIN", "flows")]
    jump = genex("immediate", {"dreg": 0, "data": {"attrs": [("NFTA_DATA_VERDICT", {"attrs": jump_attributes})]}})
    async with AsyncNFTables() as nftables:
        await nftables.table("add", name=table)
        await nftables.chain("add", table=table, name="flows")
        for flow in flows:
            sources = _match_endpoints(flow.sources, sorted_hosts, *_SOURCE_OFFSETS)
            destinations = _match_endpoints(flow.destinations, sorted_hosts, *_DESTINATION_OFFSETS)
            for source, destination in product(sources, destinations):
                await nftables.rule("add", table=table, chain="flows", expressions=(source, destination, action))
        # The caller's packets originate in the hub, so they pass `output`. All others pass `prerouting`.
        for hook in ("output", "prerouting"):
            await nftables.chain("add", table=table, name=hook, hook=hook)
            await nftables.rule("add", table=table, chain=hook, expressions=([jump],))


async def _delete_table(table: str) -> None:
    async with AsyncNFTables() as nftables:
        await nftables.table("del", name=table)


def _match_endpoints(
    endpoints: set[Endpoint], sorted_hosts: list[str], address_offset: int, port_offset: int
) -> Iterator[_Expressions]:
    """Yield one match for each port and each range of consecutive hosts."""
    for port in {endpoint.port for endpoint in endpoints}:
        port_match = []
        if port is not None:
            port_match = [
                _load_field(_TRANSPORT_HEADER, port_offset, 2),
                _compare_register(Cmp.NFT_CMP_EQ, port.to_bytes(2)),
            ]
        selected_hosts = {endpoint.host for endpoint in endpoints if endpoint.port == port}
        for is_selected, group in groupby(sorted_hosts, key=selected_hosts.__contains__):
            if is_selected:
                hosts = list(group)
                yield [
                    _load_field(_NETWORK_HEADER, address_offset, 4),
                    _compare_register(Cmp.NFT_CMP_GTE, socket.inet_aton(hosts[0])),
                    _compare_register(Cmp.NFT_CMP_LTE, socket.inet_aton(hosts[-1])),
                    *port_match,
                ]


def _match_randomly(percent: float) -> _Expressions:
    return [
        {
            "attrs": [
                ("NFTA_EXPR_NAME", "numgen"),
                genex("ng", {"dreg": _REGISTER, "modulus": _RANDOM_MODULUS, "type": _NUMGEN_RANDOM})["attrs"][1],
            ]
        },
        genex("byteorder", {"sreg": _REGISTER, "dreg": _REGISTER, "op": _BYTEORDER_HTON, "len": 4, "size": 4}),
        _compare_register(Cmp.NFT_CMP_LT, round(percent / 100 * _RANDOM_MODULUS).to_bytes(4)),
    ]


def _load_field(header: int, offset: int, length: int) -> Any:
    return genex("payload", {"dreg": _REGISTER, "base": header, "offset": offset, "len": length})


def _compare_register(operator: int, value: bytes) -> Any:
    return genex("cmp", {"sreg": _REGISTER, "op": operator, "data": {"attrs": [("NFTA_DATA_VALUE", value)]}})
