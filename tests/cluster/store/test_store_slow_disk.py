from tests.support.waiting import wait_until


def test_leader_with_a_slow_disk_hands_over(cluster):
    leader = wait_until(lambda: cluster.client.get_status().store_leader)
    # The delay is below the election timeout, so etcd by itself would keep this leader.
    cluster.inject_fault("slow-disk", f"server/{leader}", delay_s=0.1)
    wait_until(lambda: cluster.client.get_status().store_leader not in (None, leader))
