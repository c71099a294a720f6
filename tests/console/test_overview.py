"""The banner, remedies, plots and timeline."""

import re
import time
from datetime import UTC, datetime

from msgspec.structs import replace
from playwright.sync_api import expect

from runctl.etcd import shift_tables
from runctl.etcd.shift_tables import ALARMS
from runctl.model.alarms import advance_alarm
from runctl.model.gaps import GapReason
from runctl.model.health import Health
from runctl.model.live_time import LiveState
from runctl.model.ticks import to_ticks
from tests.support.browser import click_button, click_link, confirm_command, find_button, select_page, submit_dialog
from tests.support.live_time import store_live_time
from tests.support.waiting import wait_until


def format_time(time_s):
    return f"{datetime.fromtimestamp(time_s, UTC):%H:%M:%S}"


def test_headline_says_how_much_is_excluded_until_it_is_included(api, page):
    api.start_run()
    click_button(select_page(page, "Slots"), "Exclude")
    page.get_by_label("whole module").select_option("m1")
    submit_dialog(page, "Exclude", {"Reason": "HV trip"})

    expect(page.locator("#summary.warning h2")).to_have_text("6 of 12 slots excluded")
    expect(page.locator("#exclusions")).to_contain_text("HV trip")
    confirm_command(page, "Include", scope=page.locator("#summary"))
    expect(page.locator("#summary.ok h2")).to_have_text("Data is safe")


def test_headline_does_not_call_the_data_safe_while_one_partition_is_not_recording(api, page):
    partitions = [{"name": "east", "modules": ["m1"]}, {"name": "west", "modules": ["m2"]}]
    api.apply_edit(lambda config: config.update(partitions=partitions))
    api.start_run(partition="east")
    expect(page.locator("#summary h2")).to_have_text("Recording 1 of 2 partitions")
    api.start_run(partition="west")
    expect(page.locator("#summary h2")).to_have_text("Data is safe")


def test_remedy_has_a_button_for_the_affected_slots(api, page):
    remedy = "check the front-end, or `runctl exclude` the slots; an expert may `runctl declare-lost`"
    api.raise_alarm("slots_frontend_unreachable", Health.DEGRADED, remedy=remedy, slots=(2, 3, 7))
    expect(page.locator(".alarm code")).to_have_text(["runctl declare-lost"])
    confirm_command(page, "Exclude", {"Reason": "no light"})
    assert api.client.get_status().excluded == [2, 3, 7]


def test_every_cause_can_be_read_and_none_moves_the_page(api, page):
    expected_box = find_button(page, "Stop run").bounding_box()
    for index in range(4):
        api.raise_alarm(f"fault_{index}", Health.DEGRADED)
    api.raise_alarm("rack_down/r2", cause="in rack r2, servers s2 and 1 more are down", subjects=("s2", "s5"))

    click_button(page, "Show 5 causes")

    expect(page.locator("#all-causes .cause").nth(4)).to_be_in_viewport()
    assert find_button(page, "Stop run").bounding_box() == expected_box
    click_link(page.locator("#all-causes"), "Servers")
    expect(page.locator("#servers td:first-child")).to_have_text(["s2", "s5"])
    select_page(page, "Alarms").get_by_text("and 1 more").click()
    expect(page.locator("#alarms")).to_contain_text("s2, s5")


def test_long_comment_leaves_the_alarms_in_view_and_the_banner_stays_in_view(api, page):
    api.start_run(comment="word\n" * 200)
    api.raise_alarm("fault")
    expect(page.locator("#run-control")).to_contain_text("word")
    expect(find_button(page, "Acknowledge")).to_be_in_viewport(ratio=1)
    page.locator("#footer").scroll_into_view_if_needed()
    expect(page.locator("#header")).not_to_be_in_viewport()
    expect(page.locator("#summary")).to_be_in_viewport(ratio=1)


def test_timeline_has_the_ranges_of_the_gaps(api, page):
    api.start_run(age_s=100)
    start_s = int(api.get_present_time()) - 60.5
    api.put_losses(range(6), start_s, start_s + 20, GapReason.FRONTEND_DOWN)
    api.put_losses(range(6, 11), start_s + 6, start_s + 60, GapReason.FRONTEND_DOWN)
    api.saved_ticks = dict.fromkeys(range(6, 11), to_ticks(start_s + 60))
    api.client.exclude_slots([11], "noisy")

    rows = page.locator("#timeline tbody tr")
    expect(rows.filter(has_text="frontend down")).to_contain_text(
        [
            re.compile(f"{format_time(start_s + 6)}continuing.* 6-10$"),
            re.compile(f"{format_time(start_s)}{format_time(start_s + 20)}.* 0-5$"),
        ]
    )
    expect(rows.filter(has_text="excluded")).to_contain_text(re.compile("continuing.* 11$"))
    click_link(page.locator("#summary"), "Gaps")
    expect(page.locator("#gaps tbody tr", has_text="frontend down")).to_have_count(2)
    expect(select_page(page, "Uptime").get_by_role("row", name="m1")).to_contain_text("frontend down: 120 slot-s")
    click_button(page, "Since the first run")
    expect(page.locator("#uptime")).to_contain_text(f"From {api.client.list_runs()[0].start_time:%Y-%m-%d %H:%M:%S}")


def test_uptime_page_shows_supernova_live_time_and_its_causes(api, page):
    states = [(LiveState.UNWATCHED, 7200), (LiveState.FOLLOWER_ABSENT, 45), (LiveState.LIVE, 30_000)]
    store_live_time(api, states, age_s=9 * 3600, subject="supernova-0")
    select_page(page, "Uptime")
    expect(page.locator("#live-time")).to_contain_text(re.compile(r"99\.84\d*%.*follower absent: 45 s", re.DOTALL))
    expect(page.locator("#live-time")).to_contain_text("no required follower was declared")
    expect(page.get_by_role("row", name="supernova-0")).to_contain_text("follower absent45 s")


def test_plots_cover_a_shift_and_can_be_read_sample_by_sample(api, page):
    end_s, table = int(api.get_present_time()) - 5, shift_tables.SAMPLES
    headrooms_s = {end_s - 5 * index: 9.8 for index in range(5700)} | {end_s - 7 * 3600: 4.25, end_s - 5: 9.5}
    samples = [shift_tables.SampleRecord(time_s, 1e6, headroom_s) for time_s, headroom_s in headrooms_s.items()]
    api.put_records(table, {table.build_key(sample.time * 10**6): sample for sample in samples})
    plots, plot = page.locator("#plots"), page.get_by_role("figure", name="Ring headroom")
    page.reload()
    expect(plots).to_contain_text("lowest 9.50 s")

    click_button(plots, "8 h")

    expect(plots).to_contain_text("lowest 4.25 s")
    plot.press("End")
    plot.press("ArrowLeft")
    expect(plot).to_contain_text(re.compile(f"{format_time(end_s - 5)}.*9.50 s"))
    plot.drag_to(plot, source_position={"x": 300, "y": 60}, target_position={"x": 400, "y": 60})
    expect(plots).to_contain_text("lowest 9.80 s")
    expect(plot).to_contain_text("9.80 s")


def test_times_are_utc_on_a_detector_that_counts_tai(api, page):
    api.apply_edit(lambda config: config.update(utc_offset_s=37))
    run = api.client.start_run()
    page.reload()
    click_link(page, "Run 1")
    expect(page.locator("#details")).to_contain_text(format_time(run.start_tick / to_ticks(1) - 37))


def test_crew_enables_notifications_and_sound(page):
    page.evaluate("""() => {
        window.toneCount = 0;
        OscillatorNode.prototype.start = OscillatorNode.prototype.stop = () => toneCount++;
    }""")
    page.context.grant_permissions(["notifications"])
    click_button(page, "Enable notifications")
    expect(page.locator("#header")).not_to_contain_text("notifications")
    click_button(page, "Test sound")
    assert page.evaluate("toneCount") > 0


def test_unacknowledged_alarm_is_announced_again_when_it_grows_but_not_when_it_clears(api, page):
    def advance_stored_alarm(condition):
        alarm = advance_alarm(ALARMS.decode(api.store.get_entry(store_key).value), condition, time.time(), False)
        api.put_records(ALARMS, {store_key: alarm})

    page.evaluate("""() => {
        window.toneCount = 0;
        OscillatorNode.prototype.start = () => toneCount++;
        OscillatorNode.prototype.stop = () => {};
    }""")
    panel, store_key = select_page(page, "Alarms"), ALARMS.build_key("slots_unowned")
    api.raise_alarm("slots_unowned", slots=(0,))
    tone_count = wait_until(lambda: page.evaluate("toneCount"))

    advance_stored_alarm(replace(api.conditions[0], slots=tuple(range(13))))
    wait_until(lambda: page.evaluate("toneCount") == 2 * tone_count, 10)

    advance_stored_alarm(None)
    expect(panel).to_contain_text("Cleared")
    assert page.evaluate("toneCount") == 2 * tone_count
