"""What the console shows while parts of a real cluster fail."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from runctl.client.client import Client
from runctl.model.identifiers import NodeKind
from runctl.model.ticks import to_seconds
from runctl.model.timing import derive_timing
from tests.support.browser import (
    click_button,
    click_link,
    confirm_command,
    requires_chromium,
    select_page,
    submit_token,
)
from tests.support.controllers import wait_for_active_controllers
from tests.support.waiting import wait_until

pytestmark = requires_chromium


@pytest.fixture(autouse=True)
def start_run(cluster, page):
    submit_token(page, cluster.client.create_token("night-shift", Role.OPERATOR).token)
    expect(page.get_by_role("status")).to_contain_text("Healthy, not recording")
    confirm_command(page, "Start run")
    expect(page.get_by_role("status")).to_contain_text("Data is safe")


def check_failover_headroom(cluster, page, is_controller_lost):
    """Every API server has the same minimum, which is at least the time of detection below the ring's depth.

    A lost controller may have got the only report of that minimum. Its successor then has that of a normal flush.
    """
    events = wait_until(lambda: cluster.client.list_events(kind="failover"))
    headroom_s = min(event.min_ring_headroom_s for event in events)
    # The age of a fragment counts from its end.
    delay_s = cluster.spec.flush_interval_s if is_controller_lost else derive_timing(cluster.spec).standby_delay_s
    min_age_s = delay_s - to_seconds(cluster.spec.grid_ticks)
    assert 0 < headroom_s < cluster.spec.ring_depth_s - min_age_s

    def get_min_headroom(client):
        return min([sample.min_ring_headroom_s for sample in client.list_samples()], default=cluster.spec.ring_depth_s)

    # A slot that lost only a replica does not move, and can have had less headroom.
    wait_until(lambda: get_min_headroom(cluster.client) <= headroom_s)
    assert get_min_headroom(cluster.client) > 0
    page.reload()
    expect(page.locator("#timeline")).to_contain_text(f"lowest reported headroom {headroom_s:.2f} s")
    wait_until(lambda: f"lowest {get_min_headroom(cluster.client):.2f} s" in page.locator("#plots").text_content())
    for endpoint in cluster.client.settings.endpoints:
        with Client(replace(cluster.client.settings, endpoints=[endpoint])) as client:
            assert get_min_headroom(cluster.client) >= get_min_headroom(client) >= get_min_headroom(cluster.client)


def test_failover_shows_its_lowest_headroom(cluster, page):
    assert not cluster.spec.servers_by_name["r4-s3"].roles
    cluster.inject_fault("power-loss", "server/r4-s3")
    expect(page.locator("#timeline")).to_contain_text("from r4-s3")
    expect(page.locator(".rack .slot.normal")).to_have_count(len(cluster.spec.slots))
    check_failover_headroom(cluster, page, is_controller_lost=False)


def test_crew_takes_a_run_through_a_rack_failure(cluster, page):
    rack, alarms = page.locator("[data-rack=r1]"), page.locator(".alarm")
    expect(rack.locator(".slot.normal")).not_to_have_count(0)

    _, cell_controller = wait_for_active_controllers(cluster)
    cluster.inject_fault("power-loss", "rack/r1")

    expect(rack).to_contain_text("DOWN")
    expect(rack.locator("[data-slot]")).to_have_count(0)
    expect(page.locator(".rack .slot.normal")).to_have_count(len(cluster.spec.slots))
    expect(page.get_by_role("status")).to_contain_text("Recording, but at risk")
    expect(page.locator("#summary")).to_contain_text("check the power and network of rack r1")
    expect(page.locator("#timeline")).to_contain_text("from r1-s")
    check_failover_headroom(cluster, page, is_controller_lost=cell_controller.server.rack == "r1")
    expect(alarms).to_contain_text(["Rack r1 is down"])
    expect(alarms).to_have_count(1)
    click_button(alarms, "Acknowledge")
    expect(alarms).to_contain_text("Acknowledged by night-shift")

    cluster.restore("rack/r1")

    expect(rack).to_contain_text("3/3 up")
    expect(page.get_by_role("status")).to_contain_text("Data is safe")
    expect(page.locator("#alarms")).to_contain_text("No alarms.")
    confirm_command(page, "Rebalance", scope=page.locator("#summary"))
    expect(rack.locator(".slot.normal")).not_to_have_count(0)
    expect(page.locator("#summary")).to_contain_text("No fault needs attention.")
    confirm_command(page, "Stop run")
    expect(select_page(page, "Alarms").locator("#past-alarms")).to_contain_text("rack r1 is down")
    expect(select_page(page, "Events")).to_contain_text("Recovered: rack_down/r1 has cleared")
    expect(select_page(page, "Runs")).to_contain_text("stopped")
    expect(page.get_by_role("status")).to_contain_text("Healthy, not recording")
    (run,) = cluster.client.list_runs()
    assert (run.operator, run.stopped_by, run.lost_ticks) == ("night-shift", "night-shift", 0)
    assert [alarm.key for alarm in cluster.client.list_alarm_history()] == ["rack_down/r1"]


def test_console_fails_over_and_is_stale_without_any_api_server(cluster, page):
    first_node, *other_nodes = cluster.spec.list_nodes(NodeKind.API)
    other_targets = [f"process/{node.name}" for node in other_nodes]
    header = page.locator("#header")
    expect(header).to_contain_text(f"from {first_node.server.name}")

    cluster.inject_fault("power-loss", f"server/{first_node.server.name}")

    expect(header).to_contain_text(re.compile("|".join(f"from {node.server.name}" for node in other_nodes)))
    expect(header).to_contain_text("2 of 3 API servers")
    confirm_command(page, "Next run")
    expect(page.get_by_role("status")).to_contain_text("run 2 running")

    cluster.inject_fault("pause", *other_targets)

    expect(page.get_by_role("status")).to_have_text("STALE: state unknown")
    expect(page).to_have_title(re.compile("^STALE"))
    expect(page.locator("#map")).to_contain_text("Stale since")
    expect(page.get_by_role("button", name="Stop run")).to_be_disabled()

    cluster.restore(*other_targets)

    expect(page.get_by_role("status")).to_contain_text("run 2 running")
    expect(page.locator(".stale-warning")).to_have_count(0)


def test_lost_data_stays_visible_after_health_recovers_and_unreachable_output_says_why(cluster, page):
    target = f"module/{cluster.spec.slots[0].module}"

    cluster.inject_fault("frontend-down", target)

    expect(page.get_by_role("status")).to_contain_text("Capture is degraded")
    expect(page.locator("#summary")).to_contain_text("check the front-end")
    expect(page.locator("[data-slot='0']")).to_have_class("slot critical")
    expect(page.locator("#timeline")).to_contain_text("continuing")

    cluster.restore(target)

    expect(page.get_by_role("status")).to_contain_text("Recovered, with a loss")
    expect(page.locator("#summary")).to_contain_text("Run 1 has lost")
    expect(page.locator("#timeline")).to_contain_text("(frontend down) in slots 0")
    expect(page.locator("#timeline")).not_to_contain_text("continuing")

    process = cluster.client.get_process("data-quality-0")
    cluster.inject_fault("network-partition", "site/surface")
    select_page(page, "Processes").get_by_role("searchbox").fill("quality")
    # The search applies after a delay and moves the rows, which would cancel a click in progress.
    expect(page.locator("#processes tbody tr")).to_have_count(1)
    click_link(page, process.name)

    expect(page.locator("#output")).to_contain_text(f"on server {process.server}, which is unreachable")
    expect(page.locator("#output")).not_to_contain_text("No output yet")
