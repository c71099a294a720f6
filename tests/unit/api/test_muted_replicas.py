"""Muting the alerts of a declared process."""

import pytest

from runctl.api.errors import NotFoundError
from runctl.node.credentials import CLUSTER_KEY_FILE, read_keys
from runctl.node.replica_tokens import ReplicaClaims, sign_replica_token
from tests.support.waiting import wait_until
from tests.unit.api.test_checkpoints import build_placement


def test_replica_is_muted_under_the_name_that_its_alerts_have(api):
    api.run_coroutine(api.store.commit(build_placement(api, 1)))
    key = read_keys(api.credentials_directory / CLUSTER_KEY_FILE)[0]
    replica = api.create_client(sign_replica_token(key, ReplicaClaims("dqm-0", 1, "alert")))
    with pytest.raises(NotFoundError, match="process/dqm-0"):
        api.client.mute_source("process-dqm-0", "false alerts")

    assert api.client.mute_source("process/dqm-0", "false alerts").muted_sources == {"process/dqm-0": "false alerts"}
    wait_until(lambda: replica.send_alert().disposition == "muted")
    assert api.client.unmute_source("process/dqm-0").muted_sources == {}


def test_length_limit_of_a_source_excludes_the_replica_index(api):
    http = api.create_http_client(api.expert_token)
    for name_length, expected_status in ((63, 404), (64, 400)):
        body = {"source": f"process/{'p' * name_length}-10", "reason": "false alerts"}
        assert http.post("/api/v1/alerts/mute", json=body).status_code == expected_status
