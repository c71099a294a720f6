"""The losses of partitions without a control plane, with proxies enabled as in production."""

import asyncio

import pytest

from runctl.etcd.keys import LOSSES
from runctl.model.gaps import GapReason
from runctl.model.leases import WriterRole
from tests.simulation import test_loss_reasons as loss_reasons
from tests.simulation.faults import cut_links, get_host, list_hosts, list_writers, pause_control_plane
from tests.simulation.scenario import settle_runs, wait_until_capturing


def isolate_both_writers_together(cluster):
    """Two of the three readout racks reach only each other. The front-end goes on answering the third."""
    hosts = [get_host(cluster, name) for name in list_writers(cluster, WriterRole.OWNER, WriterRole.STANDBY)]
    return cut_links(cluster, hosts, [host for host in list_hosts(cluster) if host not in hosts])


@pytest.mark.parametrize(
    ("fault", "expected_reasons"),
    [
        (loss_reasons.isolate_owner_and_kill_standby, {GapReason.RING_OVERRUN}),
        (loss_reasons.cut_owner_from_frontend_and_kill_standby, set()),
        (loss_reasons.cut_both_writers_from_frontend_and_drop_polls, set()),
        (loss_reasons.isolate_all_writers, {GapReason.RING_OVERRUN}),
        (loss_reasons.isolate_frontend, {GapReason.FRONTEND_DOWN}),
        # In these two, the remaining writers get the same answers.
        (loss_reasons.isolate_frontend_and_kill_owner, {GapReason.CAUSE_UNKNOWN}),
        (isolate_both_writers_together, {GapReason.CAUSE_UNKNOWN}),
    ],
)
@pytest.mark.usefixtures("no_dormant_leases")
def test_loss_reasons_with_proxies(fault, expected_reasons, monkeypatch):
    check_loss_reasons(fault, expected_reasons, monkeypatch)


@pytest.mark.parametrize(
    ("fault", "expected_reasons"),
    [
        (loss_reasons.isolate_owner_and_kill_standby, set()),
        (loss_reasons.cut_owner_from_frontend_and_kill_standby, set()),
        (loss_reasons.cut_both_writers_from_frontend_and_drop_polls, set()),
        (loss_reasons.isolate_all_writers, {GapReason.RING_OVERRUN}),
        (loss_reasons.isolate_frontend, {GapReason.FRONTEND_DOWN}),
        (loss_reasons.isolate_frontend_and_kill_owner, {GapReason.CAUSE_UNKNOWN}),
        (isolate_both_writers_together, set()),
    ],
)
def test_loss_reasons_with_proxies_and_dormant_writers(fault, expected_reasons, monkeypatch):
    check_loss_reasons(fault, expected_reasons, monkeypatch)


def check_loss_reasons(fault, expected_reasons, monkeypatch):
    async def play_script(cluster, operator, _):
        await operator.start_run()
        await asyncio.sleep(1)
        for _ in zip(fault(cluster), pause_control_plane(cluster), strict=True):
            await asyncio.sleep(cluster.spec.ring_depth_s + 8)
        await wait_until_capturing(cluster, operator)
        await settle_runs(cluster, operator)
        losses = cluster.read_table(LOSSES).values()
        assert {gap.reason for gap in losses} == expected_reasons, loss_reasons.format_reasons(losses)

    loss_reasons.run_lossy_script(play_script, monkeypatch)
