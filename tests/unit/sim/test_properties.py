import pytest

from runctl.model.gaps import Gap, GapReason
from runctl.model.identifiers import Address, Stream
from runctl.model.spec import ClusterSpec, DumpSpec, SlotSpec
from runctl.model.ticks import to_ticks
from runctl.sim.properties.alerts import AcknowledgedAlert, iterate_alert_violations
from runctl.sim.properties.evidence import CaptureEvidence, RangeEvent
from runctl.sim.properties.headroom import compute_min_headroom, list_lossless_saves
from runctl.sim.properties.health import HealthClaim, Outage, iterate_health_violations, list_outages

SPEC = ClusterSpec(
    name="test",
    slots=(SlotSpec(slot=0, module="m1", frontend=Address("127.0.0.1", 1)),),
    dump=DumpSpec(pretrigger_s=5, duration_s=20),
)
LOG = 0, Stream.RAW


def convert_times(*times_s):
    return tuple(map(to_ticks, times_s))


def build_evidence(saves=(), losses=(), request=(100, 120, 100)):
    """All values are in seconds, and the ring holds 10."""
    evidence = CaptureEvidence(SPEC)
    evidence.requests[LOG] = [RangeEvent(*convert_times(*request))]
    evidence.acknowledgements[LOG] = [RangeEvent(*convert_times(*save)) for save in saves]
    evidence.losses[LOG] = [Gap(*convert_times(start, end), GapReason(reason)) for start, end, reason in losses]
    return evidence


@pytest.mark.parametrize(
    ("evidence", "expected_s"),
    [
        pytest.param(build_evidence([(100, 101, 101), (101, 112, 112)]), -1, id="saved from the queue"),
        pytest.param(build_evidence([(100, 101, 101), (100, 101, 130)]), 9, id="repeated acknowledgement"),
        pytest.param(build_evidence([(101, 102, 102), (100, 101, 111)]), -1, id="out of order"),
        pytest.param(
            build_evidence([(90, 95, 100.25)], [(80, 90, "alert_late")], (80, 95, 100)), 0.75, id="late alert"
        ),
    ],
)
def test_headroom_is_that_of_the_first_acknowledgement_of_timely_ticks(evidence, expected_s):
    assert compute_min_headroom(list_lossless_saves(evidence)) == expected_s


@pytest.mark.parametrize(
    ("evidence", "expected_intervals_s"),
    [
        pytest.param(build_evidence([(100, 101, 101), (101, 106, 106)]), [(101.02, 106)], id="stall without a loss"),
        pytest.param(build_evidence([(100, 101, 102), (101, 102, 104), (102, 103, 106)]), [], id="slow saves"),
        pytest.param(build_evidence([(95, 102, 102)], request=(95, 120, 100)), [], id="look-back"),
        pytest.param(build_evidence([], [(80, 90, "alert_late")], (80, 95, 100)), [], id="late alert"),
        pytest.param(
            build_evidence([(100, 102, 102), (102, 104, 104)], [(100, 104, "frontend_down")]),
            [(100, 104)],
            id="acknowledged gap records",
        ),
        pytest.param(
            build_evidence(
                [(start_s, start_s + 0.5, start_s + 10) for start_s in range(92, 98)],
                [(start_s + 0.5, start_s + 1, "ring_overrun") for start_s in range(92, 97)],
                (92, 120, 100),
            ),
            [(102, 107)],
            id="overrun between saves",
        ),
    ],
)
def test_outage_is_a_stall_or_an_overrun_of_over_3_s(evidence, expected_intervals_s):
    intervals = [outage[1:] for outage in list_outages(evidence, {})]
    assert intervals == [pytest.approx(convert_times(*interval), abs=1) for interval in expected_intervals_s]


def test_excluded_slot_has_no_outage():
    evidence = build_evidence([], [(100, 110, "frontend_down")])
    assert list_outages(evidence, {0: [convert_times(104, 108)]}) == [(0, *convert_times(100, 104))]


@pytest.mark.parametrize(
    ("slots", "request_s", "reply_s", "is_violation"),
    [([0], 103.1, 103.2, True), ([0], 102.9, 104, False), ([0], 109, 110.1, False), ([1], 105, 106, False)],
)
def test_claim_is_false_only_if_the_whole_call_is_late_in_an_outage(slots, request_s, reply_s, is_violation):
    claim = HealthClaim("healthy", slots, *convert_times(request_s, reply_s))
    assert any(iterate_health_violations([Outage(0, *convert_times(100, 110))], [claim])) == is_violation


@pytest.mark.parametrize(
    ("window_s", "stored_s", "losses", "exclusions_s", "is_violation"),
    [
        pytest.param((95, 120), (95, 120), [], [], False, id="stored"),
        pytest.param((95, 120), (95, 110), [(110, 120, "ring_overrun")], [], False, id="listed as lost"),
        pytest.param((95, 120), (95, 119.9), [], [], True, id="cut short"),
        pytest.param((125, 150), (125, 150), [], [], True, id="window from a wrong clock"),
        pytest.param((95, 120), (110, 120), [], [(90, 110)], False, id="earlier exclusion"),
        pytest.param((95, 120), (95, 110), [], [(110, 130)], True, id="later exclusion"),
    ],
)
def test_alert_window_must_be_stored_or_lost(window_s, stored_s, losses, exclusions_s, is_violation):
    alert = AcknowledgedAlert("id", *convert_times(100, 100, 101), convert_times(*window_s))
    exclusions = {0: [convert_times(*exclusion) for exclusion in exclusions_s]}
    stored_ranges = {LOG: [convert_times(*stored_s)]}
    assert any(iterate_alert_violations(build_evidence([], losses), [alert], stored_ranges, exclusions)) == is_violation
