from datetime import UTC, datetime

from playwright.sync_api import expect

from runctl.api.schemas.incidents import Incident, IncidentCause, IncidentReport
from tests.support.browser import select_page


def test_incidents_page_shows_the_timeline_the_cause_and_the_missing_histories(page):
    time = datetime(2027, 1, 10, 12, 0, 5, tzinfo=UTC)
    incident = Incident(
        fault_time=time,
        detection_s=0.18,
        first_save_s=0.28,
        catch_up_s=None,
        end_time=time,
        is_ongoing=True,
        worst_slot=18,
        peak_unsaved_age_s=0.25,
        min_ring_headroom_s=9.7,
        limiting_resource="server",
        causes=[IncidentCause(resource="server", servers=["r4-s1"], description="rack r4 went silent")],
        taken_over_slots=[18],
        overrun_slots=[],
    )
    report = IncidentReport(incidents=[incident], unreachable_servers=["r4-s1"])
    page.route("**/api/v1/incidents", lambda route: route.fulfill(json=report.model_dump(mode="json")))

    row = select_page(page, "Incidents").get_by_role("row", name="rack r4 went silent")

    for text in ("12:00:05", "0.18 s", "0.28 s", "9.7 s", "server"):
        expect(row).to_contain_text(text)
    expect(page.locator("#incidents")).to_contain_text("The histories of r4-s1 are missing.")
