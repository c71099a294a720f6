"""What a page is for is in view, is shown as the record has it, and can be found."""

import pytest
from playwright.sync_api import expect

from runctl.api.schemas.tokens import Role
from runctl.model.events import Event
from runctl.protocol.maintenance import DrainState, DrainStatus, GetDrainStatus
from tests.support.browser import PHONE_OPTIONS, confirm_command, find_button, select_page

SMALL_LAPTOP_OPTIONS = {"viewport": {"width": 1280, "height": 800}}


@pytest.fixture
def token(api):
    return api.client.create_token("coordinator", Role.EXPERT).token


def assert_within_page_width(page, locator):
    box = locator.bounding_box()
    assert box["x"] + box["width"] <= page.viewport_size["width"]


@pytest.mark.parametrize("page", [SMALL_LAPTOP_OPTIONS], indirect=True)
def test_second_partition_and_file_buttons_are_in_view(api, page):
    partitions = [{"name": "east", "modules": ["m1"]}, {"name": "west", "modules": ["m2"]}]
    api.apply_edit(lambda config: config.update(partitions=partitions))
    expect(find_button(page, "Stop run").nth(1)).to_be_in_viewport(ratio=1)

    file = {"name": "m1-reduced-slots-0-5-112500000000000000.hdf5", "stream": "reduced", "slots": "0-5", "copies": []}
    page.route("**/api/v1/files*", lambda route: route.fulfill(json=[file | {"start_tick": "112500000000000000"}]))
    assert_within_page_width(page, find_button(select_page(page, "Files"), "Mark copied"))


@pytest.mark.parametrize("page", [PHONE_OPTIONS], indirect=True)
def test_phone_shows_the_text_of_failovers_and_notes(api, page):
    api.put_events([Event(time=api.get_present_time(), kind="slots_moved", actor="s1", message="slot 3 moved to s2")])
    assert_within_page_width(page, page.locator("#timeline td").get_by_text("slot 3 moved to s2"))
    api.client.add_note("The purity monitor was switched on, and the noise on module m1 rose for ten minutes.")
    assert_within_page_width(page, select_page(page, "Logbook").get_by_text("The purity monitor"))


def test_parameters_stay_exact_from_the_form_to_the_page_of_the_run(api, page):
    confirm_command(page, "Start run", {"Parameters": f'seed={2**53 + 1}\npulser_map={{"a_b": [[1, 2], ["3"]]}}'})
    assert api.client.get_run(1).parameters == {"seed": 2**53 + 1, "pulser_map": {"a_b": [[1, 2], ["3"]]}}
    page.evaluate("location.hash = '#/runs/1'")
    expect(page.locator("#details")).to_contain_text('seed: 9007199254740993pulser_map: {"a_b":[[1,2],["3"]]}')


def test_run_and_dump_link_to_each_other(api, page):
    api.start_run()
    api.client.send_alert()
    page.evaluate("location.hash = '#/runs/1'")
    page.locator("#details a[href='#/dumps/1']").click()
    expect(page.locator("#details a[href='#/runs/1']")).to_be_visible()


def test_search_finds_the_words_on_the_screen(api, page):
    api.put_events([Event(time=1e9, kind="alarm_cleared", actor="s1", message="rack_down/r1: rack r1 is down")])
    events = select_page(page, "Events")
    with page.expect_response("**/events?*search=Recovered*") as response:
        events.get_by_role("searchbox").fill("Recovered: rack_down/r1 has cleared")
    assert [event["kind"] for event in response.value.json()] == ["alarm_cleared"]
    api.client.send_alert()
    assert [len(api.client.list_dumps(search=state)) for state in ("capturing", "complete")] == [1, 0]


def test_remedies_of_a_halted_rollout_and_a_blocked_queue_have_buttons(api, page):
    api.apply_edit(lambda config: config.update(reboot_command=["true"]))
    api.client.enqueue_run(60)
    api.raise_alarm("rollout_halted/dqm", remedy="use `runctl config rollback --expect-generation 2`")
    api.raise_alarm("queue_blocked/main", remedy="use `runctl queue clear --partition main --expect-queue q1`")
    select_page(page, "Alarms")
    confirm_command(page, "Roll back")
    confirm_command(page, "Clear queue")
    assert (api.client.get_config().generation, api.client.list_partitions()[0].queue) == (3, [])


def test_remedy_of_a_muted_source_has_a_button(api, page):
    api.client.create_token("snews", Role.ALERT)
    api.client.mute_source("snews", "it repeats itself")
    api.raise_alarm("alert_source_muted/snews", remedy="`runctl unmute snews` when the source is repaired")
    select_page(page, "Alarms")
    confirm_command(page, "Unmute")
    assert "unmuted" in api.client.list_events()[-1].kind


def test_margin_of_a_drill_is_rounded(api, page):
    def add_margin(route):
        route.fulfill(json=api.client.get_dump(1).model_dump(mode="json") | {"margin": 39.9973404303892})

    api.client.send_alert(is_drill=True)
    page.route("**/api/v1/dumps/1", add_margin)
    page.evaluate("location.hash = '#/dumps/1'")
    expect(page.locator("#details div").filter(has_text="Margin").last).to_have_text("Margin40")


def test_output_of_a_process_has_no_color_codes(api, page):
    output = {"text": "\x1b[1;31mERROR\x1b[0m no calibration file\n", "cursor": "1"}
    page.route("**/api/v1/processes/*/logs*", lambda route: route.fulfill(json=output))
    page.evaluate(f"location.hash = '#/processes/{api.processes[0].name}'")
    expect(page.locator("pre")).to_contain_text("ERROR no calibration file")


def test_drain_dialog_says_what_redundancy_it_costs(api, page):
    warning = "2 of 3 etcd servers would remain"
    api.router.add(GetDrainStatus, lambda *_: DrainStatus("s1", DrainState.IN_SERVICE, [], warnings=[warning]))
    page.evaluate("location.hash = '#/servers/s1'")
    expect(page.locator("#maintenance")).to_contain_text(warning)
    find_button(page.locator("#maintenance"), "Drain").click()
    expect(page.get_by_role("dialog")).to_contain_text(f"Without it, {warning}.")
