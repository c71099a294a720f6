from runctl.etcd_supervisor.peer_sockets import has_stalled_connection

TCP_TABLE = """  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
   0: 0302010A:1CEC 0301010A:9C40 01 00012000:00000000 01:00000140 00000004     0        0 11
   1: 0302010A:1CEB 0301010A:9C41 01 00000100:00000000 01:00000014 00000000     0        0 12
   2: 0302010A:1CEA 0301010A:9C42 04 00000001:00000000 01:00000140 00000005     0        0 0
"""


def test_only_an_established_retransmitting_connection_is_stalled():
    assert [port for port in (7402, 7403, 7404) if has_stalled_connection(TCP_TABLE, port)] == [7404]
