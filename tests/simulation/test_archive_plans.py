"""A cell reuses its archive plan while nothing changes, and still answers as if it planned all logs each time."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from runctl.archive_control.cell.planner import ArchivePlanner
from runctl.model.identifiers import NodeKind
from runctl.model.spec import ArchiveSpec
from runctl.protocol.archive import PlanArchive, StreamRanges
from tests.simulation.scenario import run_script
from tests.simulation.test_fencing_rules import cut_writers
from tests.simulation.virtual_cluster import use_two_replicas

REQUEST_INTERVAL_S = 0.5
LOG_BYTES_PER_S = 1000


class CountingPlanner(ArchivePlanner):
    plan_count = 0

    async def _build_plan(self, *arguments):
        self.plan_count += 1
        return await super()._build_plan(*arguments)


class ScanningPlanner(ArchivePlanner):
    async def _plan_files(self, *arguments):
        for slot, record in self._table.records.items():
            for stream in record.logs:
                self._record_change((slot, stream))
        return await super()._plan_files(*arguments)


class ImmediateQueue:
    """With it, no report arrives between the answers of the two planners."""

    async def run_for_keys(self, handler, keys, _priority):
        for key in keys:
            handler(key)


def shorten_files(spec):
    return replace(use_two_replicas(spec), archive=ArchiveSpec(file_duration_s=30.0))


@pytest.mark.parametrize("file_bytes", [1e9, 45 * LOG_BYTES_PER_S])
def test_reused_plans_equal_new_ones(file_bytes, monkeypatch):
    monkeypatch.setattr(ArchivePlanner, "_estimate_rate", lambda *_: LOG_BYTES_PER_S)

    async def play_script(cluster, operator):
        term, files, plan_counts = cluster.get_active_term(0), [], Counter()
        arguments = term.store, term.membership, term.slots, term._progress, term._clock, ImmediateQueue(), term.slots
        planner, reference = CountingPlanner(*arguments), ScanningPlanner(*arguments)
        reference._history = planner._history

        async def compare_plans(phase, duration_s):
            initial_count = planner.plan_count
            for _ in range(round(duration_s / REQUEST_INTERVAL_S)):
                await asyncio.sleep(REQUEST_INTERVAL_S)
                request = PlanArchive(
                    trims_revision=0,
                    directives_revision=0,
                    catalogued=list(files),
                    protected=list(files),
                    unfinished=[],
                    file_bytes=file_bytes,
                    archiver_count=1,
                )
                plan, expected = await planner._plan_files(None, request), await reference._plan_files(None, request)
                assert (plan.files, plan.trims) == (expected.files, expected.trims), phase
                if phase in ("steady", "idle"):
                    assert plan.backlog_bytes == pytest.approx(expected.backlog_bytes, abs=3 * LOG_BYTES_PER_S)
                    assert plan.backlog_age_ticks == expected.backlog_age_ticks
                files.extend(StreamRanges(file.key.stream, file.ranges) for file in plan.files)
            plan_counts[phase] = planner.plan_count - initial_count

        await compare_plans("start", 3)
        await compare_plans("steady", 18)
        await compare_plans("first file", 8)
        with cut_writers(cluster, NodeKind.STORAGE):
            await compare_plans("stall", 4)
        await compare_plans("recovery", 6)
        await operator.send_alert()
        await compare_plans("dump", 15)
        await operator.stop_run()
        await compare_plans("stop", 20)
        await compare_plans("idle", 10)
        assert len(files) >= 5
        assert plan_counts["steady"] <= 2 and plan_counts["idle"] == 0, plan_counts

    run_script(play_script, edit_spec=shorten_files)
