"""Forward supernova notices from SNEWS 2.0 or GCN to this cluster. Declare it as a process with `api_role: alert`."""

import argparse
import contextlib
import logging
import math
import sys
from pathlib import Path

from runctl.api.errors import ApiError, UnavailableError
from runctl.api.schemas.tokens import Role
from runctl.client.client import Client
from runctl.listener.settings import ListenerSettings


def parse_seconds(text: str) -> float:
    if not 0 < (seconds := float(text)) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a positive number of seconds, got {text!r}")
    return seconds


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m runctl.listener", description=__doc__)
    add_argument = parser.add_argument
    add_argument("feed", choices=["snews", "gcn"])
    add_argument("--broker", required=True, metavar="HOST[:PORT]")
    add_argument("--credentials", dest="credentials_path", type=Path, metavar="FILE", help="default: plain text")
    add_argument("--topic", dest="topics", action="append", default=[], help="its name decides whether it is a test")
    add_argument("--real-topic", dest="real_topics", action="append", default=[], help="a topic of real notices")
    add_argument("--test-topic", dest="test_topics", action="append", default=[], help="a topic of tests")
    add_argument("--drills", dest="starts_drills", action="store_true", help="tests start drills")
    add_argument("--max-age-s", type=parse_seconds, default=300.0, help="older notices are skipped")
    add_argument("--silence-timeout-s", type=parse_seconds, default=60.0, help="a longer silence raises an alarm")
    return parser


def main() -> None:
    options = vars(build_parser().parse_args())
    try:
        from runctl.listener.feeds import FEEDS
        from runctl.listener.service import Listener
    except ModuleNotFoundError as error:
        sys.exit(f"error: {error}; install the extra with `pip install 'runctl[alerts]'`")
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("runctl").setLevel(logging.INFO)
    try:
        client = Client.from_file()
        with contextlib.suppress(UnavailableError):
            if not client.get_identity().role.includes_role(Role.ALERT):
                sys.exit("error: this process may not send alerts; declare it with `api_role: alert`")
        Listener(client, FEEDS[options.pop("feed")], ListenerSettings(**options)).run()
    except (ApiError, OSError, RuntimeError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
