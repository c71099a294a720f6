"""The tags of runs. They are stored apart from the run records, which never change once settled."""

from collections.abc import Mapping, Sequence

from runctl.api.schemas.runs import RunInfo
from runctl.api_server.context import ApiContext
from runctl.etcd.shift_tables import RUN_TAGS, RunTagRecord
from runctl.etcd.store import LIST_TIMEOUT_S
from runctl.model.control import RunRecord


async def read_tags(context: ApiContext, runs: Sequence[RunRecord]) -> dict[int, RunTagRecord]:
    """Return the tags by run number. `runs` must be sorted by number."""
    if not runs:
        return {}
    keys = RUN_TAGS.build_key(runs[0].number), RUN_TAGS.build_key(runs[-1].number + 1)
    entries, _ = await context.store.get_range(*keys, timeout_s=LIST_TIMEOUT_S)
    return {int(key.removeprefix(RUN_TAGS.prefix)): RUN_TAGS.decode(value) for key, value, _ in entries if value}


def add_tag(run: RunInfo, tags: Mapping[int, RunTagRecord]) -> RunInfo:
    if record := tags.get(run.number):
        run.tag, run.tag_reason, run.tagged_by = record.tag, record.reason, record.operator
    return run
