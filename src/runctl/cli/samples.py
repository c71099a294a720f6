"""The `get samples` command."""

from runctl.cli.options import LimitOption, SinceOption, create_client, parse_optional_time
from runctl.cli.output import print_table


def list_samples(since: SinceOption = None, limit: LimitOption = None) -> None:
    """List the data rate and the lowest ring headroom over time."""
    samples = create_client().list_samples(parse_optional_time(since), limit=limit)
    print_table(samples, ["time", "bytes_per_s", "min_ring_headroom_s"])
