"""The size of a PlanArchive request follows the untrimmed files, and not the whole catalogue."""

import asyncio
from unittest.mock import patch

import pytest

from runctl.archive_control.run.reconciler import ArchiveReconciler
from runctl.etcd.archive_tables import CATALOGUE
from tests.simulation.health_checks import restart_active_controllers
from tests.simulation.scenario import wait_until
from tests.simulation.test_archive_health import archive_run, run_archive_script


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: the new controller lists [0-9]+ trimmed files"),
    reason="Catalogue.load_files marks every file as untrimmed until the first plan has returned",
)
def test_new_run_controller_sends_the_cells_no_trimmed_file():
    async def play_script(cluster, operator):
        build_request, file_counts = ArchiveReconciler._build_plan_request, []

        def record_request(*arguments):
            request = build_request(*arguments)
            file_counts.append(len(request.catalogued))
            return request

        await archive_run(cluster, operator)
        assert cluster.read_table(CATALOGUE)
        with patch.object(ArchiveReconciler, "_build_plan_request", record_request):
            await wait_until(lambda: file_counts and file_counts[-1] == 0, 60)
            file_counts.clear()
            restart_active_controllers(cluster, [None])
            await asyncio.sleep(10)
        assert max(file_counts) == 0, f"the new controller lists {max(file_counts)} trimmed files"

    run_archive_script(play_script)
