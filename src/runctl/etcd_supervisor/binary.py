"""Finds the etcd executable, and installs conda-forge's build into the user's cache if there is none."""

import asyncio
import fcntl
import re
import shutil
import subprocess
import sys
from pathlib import Path

from platformdirs import user_cache_path

Version = tuple[int, int, int]

# 3.5.0 to 3.5.2 can lose committed writes when a member crashes.
PACKAGE_REQUIREMENT = "etcd >=3.4,<3.7,!=3.5.0,!=3.5.1,!=3.5.2"
SUPPORTED_VERSIONS = "3.4, 3.5.3 or later, or 3.6"
INSTALL_TIMEOUT_S = 600
DEFRAGMENTATION_FAULT = "it can corrupt its data if a snapshot arrives during a defragmentation"
# No release of 3.4 has the fix, so this version follows all of them.
_NEVER_FIXED_IN_3_4 = (3, 4, sys.maxsize)
# From etcd's changelog, for features that member supervisors use: the first fixed version of each affected series.
FAULT_FIXES: dict[str, tuple[Version, ...]] = {
    DEFRAGMENTATION_FAULT: ((3, 4, 38), (3, 5, 23), (3, 6, 5)),
    "it does not persist a learner's promotion": ((3, 5, 20),),
    "it can answer a read with stale data after a pause or a change of leader": ((3, 4, 42), (3, 5, 28), (3, 6, 9)),
    "it does not sync the directory of a received snapshot": (_NEVER_FIXED_IN_3_4, (3, 5, 35), (3, 6, 15)),
    "it does not sync the directory of a defragmented database": (_NEVER_FIXED_IN_3_4, (3, 5, 37), (3, 6, 18)),
}
OFFLINE_TOOL_NAMES = ("etcdutl", "etcdctl")
PRODUCTION_VERSIONS = "3.5.37 or 3.6.18, or a later patch release"
RELEASES_URL = "https://github.com/etcd-io/etcd/releases"


class EtcdBinaryError(RuntimeError):
    """There is no usable etcd executable."""


def resolve_etcd_binary() -> Path:
    """Return the `etcd` on PATH, or else the cached one. Only the first installation needs the network."""
    on_path = shutil.which("etcd")
    binary = Path(on_path) if on_path else _provision_binary()
    version = read_etcd_version(binary)
    if not is_version_supported(version):
        raise EtcdBinaryError(f"{binary} is etcd {format_version(version)}; install {SUPPORTED_VERSIONS}")
    return binary


def find_offline_tool(binary: Path) -> str | None:
    """Return a program that has `defrag --data-dir`, preferably beside `binary`. 3.6 has it only in `etcdutl`."""
    paths = (shutil.which(name, path=directory) for directory in (binary.parent, None) for name in OFFLINE_TOOL_NAMES)
    return next(filter(None, paths), None)


def read_etcd_version(binary: Path) -> Version:
    result = subprocess.run([binary, "--version"], capture_output=True, text=True, check=False)
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", result.stdout)
    if match is None:
        raise EtcdBinaryError(f"`{binary} --version` printed no version: {(result.stdout + result.stderr).strip()}")
    return int(match[1]), int(match[2]), int(match[3])


def is_version_supported(version: Version) -> bool:
    return (3, 4, 0) <= version < (3, 5, 0) or (3, 5, 3) <= version < (3, 7, 0)


def format_version(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))


def list_known_faults(version: Version) -> list[str]:
    return [fault for fault, fixes in FAULT_FIXES.items() if any(fix[:2] <= version < fix for fix in fixes)]


def describe_version_conflict(version: Version, cluster_version: tuple[int, ...]) -> str | None:
    """A member can join with the cluster's minor version or, in an upgrade, with the next one."""
    major, minor = cluster_version[:2]
    if (major, minor) <= version[:2] <= (major, minor + 1):
        return None
    return (
        f"etcd {format_version(version)} cannot join a cluster of version {major}.{minor}; "
        f"put etcd {major}.{minor} on this server's PATH"
    )


def _provision_binary() -> Path:
    cache_directory = user_cache_path("runctl", ensure_exists=True)
    prefix = cache_directory / "etcd"
    completion_marker = prefix / "installed"
    with (cache_directory / "etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_marker.exists():
            shutil.rmtree(prefix, ignore_errors=True)
            # rattler starts threads, and a process with threads can neither fork safely nor enter a user namespace.
            command = [sys.executable, "-m", "runctl.etcd_supervisor.binary", str(prefix)]
            result = subprocess.run(command, capture_output=True, text=True, check=False, pass_fds=[lock_file.fileno()])
            if not completion_marker.exists():
                cause = result.stderr.strip().rpartition("\n")[2]
                raise EtcdBinaryError(
                    f"etcd is not on PATH, and its installation from conda-forge failed ({cause}); "
                    f"put etcd {SUPPORTED_VERSIONS} on PATH"
                )
    return prefix / "bin" / "etcd"


async def _install_package(prefix: Path) -> None:
    import rattler

    async with asyncio.timeout(INSTALL_TIMEOUT_S):
        virtual_packages = rattler.VirtualPackage.detect()
        records = await rattler.solve(["conda-forge"], [PACKAGE_REQUIREMENT], virtual_packages=virtual_packages)
        await rattler.install(records, prefix, show_progress=False)
    (prefix / "installed").touch()


if __name__ == "__main__":
    asyncio.run(_install_package(Path(sys.argv[1])))
