"""Sends heartbeats in a test cluster's network, and prints the number of replies.

Usage: send_heartbeats.py KEY_FILE NODE HOST:PORT...
"""

import select
import socket
import sys
from pathlib import Path

from runctl.node.credentials import read_keys
from runctl.protocol.membership import Heartbeat
from runctl.transport.datagrams import encode_datagram
from runctl.transport.frames import MAC_SIZE

HEARTBEAT_COUNT = 40
INTERVAL_S = 0.05


def send_heartbeats(key_path, node, *addresses):
    key = read_keys(Path(key_path))[0]
    reply_count = 0
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for sequence in range(HEARTBEAT_COUNT):
            datagram = encode_datagram(key, Heartbeat(node, 1, sequence))
            for host, port in (address.split(":") for address in addresses):
                for content in (datagram, datagram[MAC_SIZE:], datagram[:MAC_SIZE], b""):
                    sender.sendto(content, (host, int(port)))
            if select.select([sender], [], [], INTERVAL_S)[0]:
                sender.recv(1)
                reply_count += 1
    return reply_count


if __name__ == "__main__":
    print(send_heartbeats(*sys.argv[1:]))
