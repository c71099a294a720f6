"""An agent believes no damaged `alerts.json`."""

import asyncio
from pathlib import Path

from runctl.agent.alerts import FILE_NAME, HeldAlerts, load_alerts

SAMPLE_PATH = Path(__file__).parents[1] / "runs" / "samples" / "agent_alerts_v1.json"


def test_file_with_any_inverted_bit_is_ignored(tmp_path):
    [alert], path = load_alerts(SAMPLE_PATH), tmp_path / FILE_NAME

    async def save_alert():
        alerts = HeldAlerts(tmp_path, None, lambda _: None, lambda: None)
        task = asyncio.create_task(alerts._save_alerts())
        alerts.add_alert(alert)
        assert await alerts.wait_until_synced(alert, timeout_s=60)
        task.cancel()

    asyncio.run(save_alert())
    assert load_alerts(path) == [alert]
    content = path.read_bytes()
    with path.open("r+b", buffering=0) as file:
        for bit in range(8 * len(content)):
            file.seek(0)
            file.write((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
            assert load_alerts(path) == []
