from runctl.controller.election import Election, PeerHeartbeat
from runctl.etcd.keys import TermRecord
from runctl.protocol.membership import ControllerHeartbeat
from runctl.reconciliation.servers.detector import ObserverClock, ReadmissionBackoff, SilenceDetector

TIMEOUT_S = 0.35
TERM = TermRecord(1, "winner", 7)


def test_observer_stall_is_not_counted_as_silence():
    clock, detector = ObserverClock(), SilenceDetector()
    clock.advance(100.0, 0.02)
    detector.record_heartbeat("node", clock.time)
    clock.advance(115.0, 0.02)
    assert detector.expire_senders(clock.time, TIMEOUT_S) == []
    for step in range(40):
        clock.advance(115.0 + step * 0.01, 0.02)
    assert detector.expire_senders(clock.time, TIMEOUT_S) == ["node"]


def test_each_sender_expires_at_its_own_timeout():
    detector = SilenceDetector()
    detector.record_heartbeat("failed", 0.0)
    detector.record_heartbeat("stalled", 0.002)
    assert detector.expire_senders(0.399, 0.4) == []
    assert detector.expire_senders(0.401, 0.4) == ["failed"]


def test_backoff_grows_with_repeats_and_is_forgotten():
    backoff = ReadmissionBackoff()
    for now, expected_duration_s in ((0, 3), (5, 9), (10, 27), (1000, 3)):
        backoff.record_failure(now)
        backoff.record_return(now)
        assert backoff.is_active(now + expected_duration_s - 0.1)
        assert not backoff.is_active(now + expected_duration_s)


def decide_after_timeout(**peer_fields):
    election = Election()
    election.decide_campaign(5.0, TERM, [], 100, TIMEOUT_S)
    peer = PeerHeartbeat(
        ControllerHeartbeat("peer", sequence=1, **{"incarnation": 1, "alive_count": 100, **peer_fields}), 5.4
    )
    return election.decide_campaign(5.4, TERM, [peer], 100, TIMEOUT_S)


def test_standby_campaigns_only_if_no_controller_reaches_an_active_one():
    assert decide_after_timeout()
    assert not decide_after_timeout(active_term=1)
    assert not decide_after_timeout(heard_term=1)


def test_live_winner_is_given_time_to_become_active():
    assert not decide_after_timeout(incarnation=TERM.incarnation)


def test_timeout_grows_after_consecutive_short_terms():
    def decide_after_terms(term_duration_s, **options):
        election = Election()
        for term in range(1, 6):
            record = TermRecord(term, "controller", term)
            election.decide_campaign(term * term_duration_s, record, [], 100, 0.4, **options)
        return election.decide_campaign(5 * term_duration_s + 1, record, [], 100, 0.4, **options)

    assert decide_after_terms(term_duration_s=10)
    assert not decide_after_terms(term_duration_s=1)
    assert decide_after_terms(term_duration_s=1, is_active_server_down=True)


def test_controller_that_reaches_more_daemons_is_preferred():
    assert decide_after_timeout(active_term=1, alive_count=10)
    assert not decide_after_timeout(alive_count=400)


def test_heartbeat_between_two_decisions_restarts_the_timeout():
    election = Election()
    election.decide_campaign(5.0, TERM, [], 100, TIMEOUT_S)
    peers = [PeerHeartbeat(ControllerHeartbeat("winner", 7, 1, active_term=1, alive_count=100), 10.0)]
    assert not election.decide_campaign(10.0 + 0.8 * TIMEOUT_S, TERM, peers, 100, TIMEOUT_S)
    assert election.decide_campaign(10.0 + 1.1 * TIMEOUT_S, TERM, peers, 100, TIMEOUT_S)
