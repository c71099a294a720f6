"""Commands that install a cluster and run its servers."""

import os
import shutil
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from runctl.api.errors import BadInputError, NotFoundError
from runctl.cli.options import GLOBAL_OPTIONS, ConfigFileOption
from runctl.cli.output import format_table, print_result
from runctl.model.formatting import format_count

if TYPE_CHECKING:
    from runctl.install.doctor import CheckResult

DEFAULT_BUNDLE_DIRECTORY = Path("/etc/runctl")

BundleOption = Annotated[Path, typer.Option("--bundle", metavar="DIR", help="This server's bundle from `runctl init`.")]
DataDirectoryOption = Annotated[
    Path | None, typer.Option("--directory", metavar="DIR", help="The data directory. Default: the bundle's.")
]


def initialize_cluster(
    config_path: ConfigFileOption,
    output_directory: Annotated[Path, typer.Option("--output", metavar="DIR", help="Keep it: it holds the CA's key.")],
    user: Annotated[str | None, typer.Option(metavar="NAME", help="The agents' user. Default: runctl.")] = None,
    executable: Annotated[
        str | None, typer.Option(metavar="PATH", help="On the servers. Default: /opt/runctl/current/bin/runctl.")
    ] = None,
    bundle_directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="On the servers. Default: /etc/runctl.")
    ] = None,
    data_directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="On the servers. Default: /var/lib/runctl.")
    ] = None,
    rotate_credentials: Annotated[
        bool, typer.Option("--rotate-credentials", help="Apply the next of the three phases of a rotation.")
    ] = False,
    force: Annotated[bool, typer.Option("--force", help="Rotate even if the cluster is not ready.")] = False,
) -> None:
    """Write the credentials, client.yaml, and a bundle with a systemd unit for each server."""
    from runctl.install.bundles import CLIENT_FILE, SERVERS_DIRECTORY, write_installation

    options = {
        "user": user,
        "executable": executable,
        "bundle_directory": bundle_directory,
        "data_directory": data_directory,
    }
    overrides = {name: value for name, value in options.items() if value is not None}
    spec, phase = write_installation(
        config_path, output_directory, overrides, rotate_credentials=rotate_credentials, force=force
    )
    client_path, bundles_directory = output_directory / CLIENT_FILE, output_directory / SERVERS_DIRECTORY
    lines = [
        f"Wrote {client_path} and the bundles of {format_count(len(spec.servers), 'server')}.",
        f"Next, copy {bundles_directory}/NAME to each server.",
    ]
    if phase:
        lines.append(f"Then complete the rotation phase '{phase}': update the clients and front-ends, and run")
        lines.append(f"  runctl --config {client_path} restart cluster")
    else:
        lines.append("Then start runctl-agent.service there, and run")
        lines.append(f"  runctl --config {client_path} apply -f {config_path}")
    result = {"client_config": client_path, "bundles": bundles_directory, "rotation_phase": phase}
    print_result(result, "\n".join(lines))


def start_agent(
    bundle_directory: BundleOption = DEFAULT_BUNDLE_DIRECTORY, data_directory: DataDirectoryOption = None
) -> None:
    """Run this server's agent, which starts everything else. SIGTERM stops all; SIGHUP restarts only the agent."""
    from runctl.agent.main import run_agent
    from runctl.install.bundles import load_bundle

    bundle = load_bundle(bundle_directory, data_directory)
    is_module = sys.argv[0].endswith(".py")
    program = (sys.executable, "-m", "runctl") if is_module else (sys.argv[0],)
    if run_agent(bundle.server.name, bundle.spec, bundle.data_directory, bundle.credentials_directory, program=program):
        # Executing the script by its original path follows a symbolic link that now points to another release.
        command = [sys.executable, *sys.orig_argv[1:]] if is_module else sys.argv
        os.execv(command[0], command)


def run_doctor(
    bundle_directory: BundleOption = DEFAULT_BUNDLE_DIRECTORY,
    data_directory: DataDirectoryOption = None,
    frontend: Annotated[str | None, typer.Option(metavar="HOST:PORT", help="Check only this front-end.")] = None,
    key_path: Annotated[
        Path | None, typer.Option("--key", metavar="FILE", help="With this frontend.key, that check needs no bundle.")
    ] = None,
    settings_path: Annotated[
        Path | None, typer.Option("--file", "-f", metavar="FILE", help="With --key: the front-end's YAML file.")
    ] = None,
) -> None:
    """Check this server's ports, disk, clock, etcd, peers and front-ends. Without a bundle, check the API servers."""
    import asyncio

    from runctl.client.settings import CONFIG_VARIABLE, load_client_settings
    from runctl.install import doctor
    from runctl.install.bundles import load_bundle
    from runctl.node.credentials import FRONTEND_KEY_FILE, read_keys

    if key_path or settings_path:
        results = _check_frontend_alone(frontend, key_path, settings_path)
    elif frontend and bundle_directory == DEFAULT_BUNDLE_DIRECTORY and not bundle_directory.exists():
        raise BadInputError(f"{bundle_directory} does not exist; pass --key with frontend.key, or --bundle")
    elif bundle_directory != DEFAULT_BUNDLE_DIRECTORY or bundle_directory.exists() or data_directory or frontend:
        bundle = load_bundle(bundle_directory, data_directory)
        addresses = {str(slot.frontend): slot.frontend for slot in bundle.spec.slots}
        if frontend is not None and frontend not in addresses:
            raise NotFoundError.from_name("front-end address", frontend, addresses)
        results = [] if frontend else list(doctor.check_server(bundle))
        selected = [addresses[frontend]] if frontend else bundle.spec.list_cabled_frontends(bundle.server.name)
        keys = read_keys(bundle.credentials_directory / FRONTEND_KEY_FILE)
        results += asyncio.run(doctor.check_frontends(bundle.spec, keys, selected))
    elif GLOBAL_OPTIONS.config_path or os.environ.get(CONFIG_VARIABLE):
        results = list(doctor.check_api_servers(load_client_settings(GLOBAL_OPTIONS.config_path)))
    else:
        detail = f"{bundle_directory} does not exist, so no server was checked; pass --bundle or --config"
        # On a machine that is no server, the downloaded etcd serves only simulations.
        fault_verdict = doctor.Verdict.FAILED if shutil.which("etcd") else doctor.Verdict.WARNING
        results = [doctor.CheckResult("bundle", doctor.Verdict.WARNING, detail), doctor.check_etcd(fault_verdict)]
    is_ok = all(result.result is not doctor.Verdict.FAILED for result in results)
    print_result({"ok": is_ok, "checks": results}, format_table(results, ["check", "result", "detail"]))
    if not is_ok:
        raise typer.Exit(1)


def _check_frontend_alone(
    frontend: str | None, key_path: Path | None, settings_path: Path | None
) -> "list[CheckResult]":
    """Without `settings_path`, the front-end must have the default grid and ring depth."""
    import asyncio

    from runctl.cli.frontend import load_frontend_settings, read_key_option
    from runctl.install import doctor
    from runctl.model.addresses import parse_address
    from runctl.model.spec import ClusterSpec

    if settings_path:
        settings = load_frontend_settings(settings_path)
    elif not frontend:
        raise BadInputError("with --key, pass --frontend HOST:PORT or --file")
    try:
        address = parse_address(frontend or settings.address)
    except ValueError as error:
        raise BadInputError(str(error)) from error
    spec = doctor.build_frontend_spec(settings, address) if settings_path else ClusterSpec(name="")
    return asyncio.run(doctor.check_frontends(spec, read_key_option(key_path), [address]))
