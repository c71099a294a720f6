"""The names of real and test sources. They are only matched as text."""

import pytest

from runctl.listener.policy import is_test_source


@pytest.mark.parametrize(
    ("broker", "topic", "expected"),
    [
        ("kafka.invalid", "snews2.alert", False),
        ("kafka.invalid", "gcn.classic.voevent.SNEWS", False),
        ("devon.invalid", "latest.alerts", False),
        ("kafka.invalid", "snews2.alert-firedrill", True),
        ("kafka.invalid", "snews2-exp.connection-testing", True),
        ("kafka.invalid", "gcn.classic.voevent.AGILE_GRB_POS_TEST", True),
        ("kafka.test.gcn.invalid", "gcn.notices.superk.sn_alert", True),
        ("kafka.dev.gcn.invalid", "gcn.notices.superk.sn_alert", True),
    ],
)
def test_source_is_classified_by_its_names(broker, topic, expected):
    assert is_test_source(broker, topic) is expected
