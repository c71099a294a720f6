"""What the console shows while the control plane of a real cluster cannot confirm that data is saved."""

import re
import time

import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from runctl.model.timing import derive_timing
from tests.support.browser import find_button, requires_chromium, select_page, submit_token
from tests.support.waiting import wait_until

pytestmark = requires_chromium

# The alarms that blame a failed component. A busy test machine adds true ones for slow disks.
FAILURE_KEY_PATTERN = re.compile(r"rack_down/.*|no_spare_capacity|controller_(isolated|starved)|.*_unavailable")
NONZERO_RATE = re.compile(r"[1-9].*B/s")
RECORD_HEADLINES_SCRIPT = """() => {
  window.headlines = new Set();
  const recordHeadline = () => window.headlines.add(document.querySelector("#summary h2").textContent);
  new MutationObserver(recordHeadline).observe(document.body, { subtree: true, childList: true, characterData: true });
}"""


@pytest.fixture(autouse=True)
def start_run(cluster, page):
    submit_token(page, cluster.client.create_token("night-shift", Role.OPERATOR).token)
    cluster.client.start_run()
    check_normal_state(page)


def check_normal_state(page):
    expect(page.get_by_role("status")).to_contain_text("Data is safe")
    expect(page.locator("#summary dd").first).to_have_text(NONZERO_RATE)
    expect(page.locator("[data-rack=r1]")).to_contain_text("3/3 up")
    expect(find_button(page, "Next run")).to_be_enabled()


def list_alarm_keys(cluster):
    return {alarm.key for alarm in (*cluster.client.list_alarms(), *cluster.client.list_alarm_history())}


def select_failure_keys(keys):
    return set(filter(FAILURE_KEY_PATTERN.fullmatch, keys))


def check_unknown_figures(cluster, page, expected_key):
    """The rate and the headroom are unknown, and the fault has exactly one alarm, which the page lists and counts."""
    figures = page.locator("#summary dd")

    def has_expected_values():
        keys = {alarm.key for alarm in cluster.client.list_alarms()}
        assert select_failure_keys(keys) <= {expected_key}
        return (
            expected_key in keys
            and figures.all_text_contents() == ["\N{EN DASH}", "\N{EN DASH}", str(len(keys))]
            and page.locator(".alarm").count() == len(keys)
        )

    wait_until(has_expected_values)


def test_figures_of_a_cell_without_a_controller_are_unknown(cluster, page):
    client, targets = cluster.client, [f"process/{node.name}" for node in cluster.spec.list_controllers(0)]
    client.send_alert()

    cluster.inject_fault("pause", *targets)

    expect(page.locator(".alarm")).to_contain_text(["No controller of cell 0 answers"])
    # An alarm for a rack is raised after the agents' timeout, so the fault must outlast that.
    time.sleep(derive_timing(cluster.spec).agent_timeout_s + 3)
    status = client.get_status()
    assert (status.bytes_per_s, status.stale_write_count) == (None, None)
    assert not any(server.is_slot_count_known for server in client.list_servers() if server.slot_capacity)
    expect(page.get_by_role("status")).to_contain_text("Capture is not confirmed")
    check_unknown_figures(cluster, page, "cell_unavailable")
    expect(page.locator("[data-rack=r1] h4")).to_contain_text("3 unknown")
    expect(page.locator("#map")).not_to_contain_text(re.compile(r"\b0 slots|0/3 up|without an owner"))
    for label in ("Start run", "Next run"):
        expect(find_button(page, label)).to_be_disabled()
    expect(find_button(page, "Stop run")).to_be_enabled()
    expect(page.locator(".current-run")).to_contain_text(re.compile(r"Lost\s*unknown"))
    select_page(page, "Slots")
    for label in ("Move", "Rebalance"):
        expect(find_button(page.get_by_role("main"), label)).to_be_disabled()
    select_page(page, "Overview")

    cluster.restore(*targets)

    check_normal_state(page)
    assert select_failure_keys(list_alarm_keys(cluster)) == {"cell_unavailable"}


def test_console_does_not_call_data_safe_while_the_control_plane_is_cut_off(cluster, page):
    page.evaluate(RECORD_HEADLINES_SCRIPT)

    cluster.inject_fault("network-partition", "all", peers=["role/controller", "role/etcd"])

    expect(page.get_by_role("status")).to_contain_text("Capture is not confirmed")
    expect(page.locator("#summary")).to_contain_text("cannot reach a quorum of the etcd store or an active controller")
    check_unknown_figures(cluster, page, "store_unavailable")
    for label in ("Start run", "Next run", "Stop run"):
        expect(find_button(page, label)).to_be_disabled()
    headlines = page.evaluate("[...window.headlines]")

    cluster.restore("all")

    check_normal_state(page)
    # No API server answers in less than its timeout for etcd, and "Data is safe" must end before that.
    assert "Waiting for the status" in headlines
    assert "STALE: state unknown" not in headlines
    wait_until(lambda: "control_plane_outage" in list_alarm_keys(cluster))
    assert not any(key.startswith("rack_down/") for key in list_alarm_keys(cluster))
