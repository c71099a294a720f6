"""The plugins and helpers that keep one test from failing another."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from runctl.model.leases import WriterRole
from runctl.sim.profiles import build_profile
from runctl.sim.validation import validate_document
from tests.support import scheduling
from tests.support.leases import build_lease
from tests.support.loopback import reserve_loopback_subnet
from tests.support.settling import WRITER_ROLES, list_lease_problems

REPOSITORY_ROOT = Path(__file__).parents[2]
SHARED_MODULE = """
import itertools, pytest
boot_numbers = itertools.count(1)

@pytest.fixture(scope="module")
def start_module_cluster():
    return next(boot_numbers)

@pytest.fixture
def failing_cleanup():
    yield
    raise RuntimeError

def test_first(start_module_cluster): assert start_module_cluster == 1
def test_failing(start_module_cluster): pytest.fail(f"boot {start_module_cluster}")
def test_failing_cleanup(start_module_cluster, failing_cleanup): assert start_module_cluster == 2
def test_last(start_module_cluster): assert start_module_cluster == 3

@pytest.mark.xdist_group("other")
def test_other_group(start_module_cluster): assert start_module_cluster == 4
"""
LAB_CONFTEST = """
from pathlib import Path
from tests.support import scheduling
scheduling.LAB_DIRECTORY, scheduling.LAB_CORE_COUNT, scheduling.LAB_DISK_GB = Path(__file__).parent, {core_count}, 10**9
"""


def run_pytest(directory, source, **environment):
    (directory / "test_sample.py").write_text(source)
    command = [sys.executable, "-m", "pytest", "-p", scheduling.__name__, f"--rootdir={directory}", directory]
    return subprocess.run(command, cwd=REPOSITORY_ROOT, env=os.environ | environment, capture_output=True, text=True)


def test_shared_cluster_is_replaced_after_a_failure_and_between_groups(tmp_path):
    output = run_pytest(tmp_path, SHARED_MODULE).stdout
    assert "Failed: boot 1" in output and "1 failed, 4 passed, 1 error" in output


@pytest.mark.parametrize(
    ("ci_value", "core_count", "expected_result"),
    [("true", 1, "1 error"), ("true", 10**6, "1 skipped"), ("", 1, "1 skipped")],
)
def test_lab_test_without_disk_space_fails_on_ci_with_enough_cores(tmp_path, ci_value, core_count, expected_result):
    (tmp_path / "conftest.py").write_text(LAB_CONFTEST.format(core_count=core_count))
    assert expected_result in run_pytest(tmp_path, "def test_lab(): pass", CI=ci_value).stdout


def test_reserved_subnet_is_not_given_to_another_process():
    subnets = {reserve_loopback_subnet(), reserve_loopback_subnet()}
    program = "from tests.support.loopback import reserve_loopback_subnet; print(reserve_loopback_subnet())"
    subnets.add(subprocess.check_output([sys.executable, "-c", program], cwd=REPOSITORY_ROOT, text=True).strip())
    assert len(subnets) == 3


@pytest.mark.parametrize(
    ("roles", "expected_problem_count"),
    [(WRITER_ROLES, 0), (WRITER_ROLES[:2], 1), ((*WRITER_ROLES, WriterRole.OUTGOING), 1)],
)
def test_slot_is_settled_with_exactly_its_three_leases(roles, expected_problem_count):
    spec, _ = validate_document(build_profile("small"))
    leases = {slot: [build_lease(role=role) for role in WRITER_ROLES] for slot in spec.slots_by_id}
    leases[0] = [build_lease(role=role) for role in roles]
    assert len(list_lease_problems(spec, leases)) == expected_problem_count
