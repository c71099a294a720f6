"""Alarms that the test machine causes, and not a test's fault."""

from tests.support.waiting import wait_until

# These alarms are right whenever other programs load the machine's disk.
MACHINE_SPEED_KEYS = ("storage_slow", "store_members_slow")


def acknowledge_machine_speed_alarms(client):
    """Wait until they have cleared too, and return the key and the raised time of each one."""
    alarms = {(item.key, item.raised_time) for item in client.list_alarms() if item.key.startswith(MACHINE_SPEED_KEYS)}
    for key, _ in alarms:
        client.acknowledge_alarm(key)
    wait_until(lambda: alarms.isdisjoint((item.key, item.raised_time) for item in client.list_alarms()))
    return alarms
