"""Fetches the controller's health report, and bounds its age.

The reply may have been delayed, so a report is as old as its request, less the time for which the controller held that.
With the controller's stall timeout, the bound on that age makes a stall show within 3 s in every status reply and in
every decision to start a run.
"""

import asyncio

from msgspec.structs import replace

from runctl.api_server.context import ApiContext
from runctl.etcd.keys import SPEC
from runctl.model.health import Condition, Health
from runctl.model.timing import derive_timing
from runctl.protocol.queries import GetHealth, HealthReport


async def fetch_health_report(context: ApiContext, schedule_version: int, timeout_s: float) -> HealthReport:
    """Raise TransportError if no controller answers. A late reply, as after an election, is requested once more.

    `schedule_version` is the newest that the caller has read. A controller that stays behind it reports `degraded`.
    """
    loop, max_age_s = asyncio.get_running_loop(), 2 * derive_timing(context.spec).progress_interval_s
    spec = context.mirror.get_view(SPEC).get()
    request = GetHealth(schedule_version, spec.generation if spec else 0)
    for _ in range(2):
        request_time = loop.time()
        report = await context.controller.call(request, timeout_s)
        if (age_s := loop.time() - request_time - report.held_s) <= max_age_s:
            return report
    condition = Condition(
        key="controller_slow",
        health=Health.DEGRADED,
        cause=f"the health report of controller {report.controller_server} took {age_s:.1f} s to arrive, "
        "so it does not confirm that slots are being saved now",
        remedy=f"check the load and network of that server and of API server {context.node_context.node.server.name}",
    )
    return replace(report, conditions=[condition, *report.conditions])
