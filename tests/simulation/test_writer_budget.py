"""A writer's work in each flush interval stays within a budget, whatever the number of its slots."""

from tests.simulation.writer_counts import count_writer_work

# The mean per writer and flush interval. A writer has 5 slots of its own and 10 leases of others.
BUDGETS = {
    "idle": {
        "Heartbeat": 1,
        "Keepalive": 0.5,
        "PeerHeartbeat": 0.21,
        "PeerReport": 0.15,
        "Probe": 0.3,
        "ReadRings": 0.25,
        "ReportProgress": 0.41,
        "wake_ups": 3.2,
    },
    "run": {
        "Append": 2.05,
        "Heartbeat": 1,
        "Keepalive": 0.4,
        "PeerHeartbeat": 1.05,
        "PeerReport": 0.15,
        "Probe": 0.3,
        "ReadRings": 1.02,
        "ReportProgress": 0.41,
        "batches": 1.02,
        "leading_groups": 0.2,
        "wake_ups": 7.3,
    },
}
# For any other kind of message.
DEFAULT_BUDGET = 0.05


def test_writer_stays_within_its_budget_of_messages_wake_ups_and_decisions():
    counts = count_writer_work()
    assert counts["run"]["batches"] > 0.95 and counts["run"]["PeerHeartbeat"] > 0.8
    excesses = {
        (phase, kind): count
        for phase, budgets in BUDGETS.items()
        for kind, count in counts[phase].items()
        if count > budgets.get(kind, DEFAULT_BUDGET)
    }
    assert not excesses
