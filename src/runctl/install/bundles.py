"""The installation directory that `runctl init` writes, and the bundle in it that each server gets."""

import shutil
from dataclasses import dataclass
from pathlib import Path

import msgspec

from runctl.api.errors import BadInputError, CommandRefusedError
from runctl.client.settings import ClientSettings, write_client_settings
from runctl.config import load_config, load_config_file, read_config_text
from runctl.install.rotation import check_rotation_readiness
from runctl.model.formats import decode_versioned
from runctl.model.spec import ClusterSpec, ServerSpec
from runctl.node import credentials
from runctl.node.files import write_file_atomically

# Of MANIFEST_FILE and OPTIONS_FILE, and so of the directories that hold them.
FORMAT_VERSION = 1
CONFIG_FILE = "cluster.yaml"
CLIENT_FILE = "client.yaml"
MANIFEST_FILE = "server.json"
OPTIONS_FILE = "installation.json"
UNIT_FILE = "runctl-agent.service"
CLEANUP_UNIT_FILE = "runctl-cleanup.service"
CREDENTIALS_DIRECTORY = "credentials"
SERVERS_DIRECTORY = "servers"

UNIT_TEMPLATE = """\
[Unit]
Description=runctl agent of server {server}
Wants=network-online.target runctl-cleanup.service
After=network-online.target runctl-cleanup.service
RequiresMountsFor="{data_directory}"
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart="{executable}" agent --bundle "{bundle_directory}"
ExecReload=/bin/kill -HUP $MAINPID
Restart=always
RestartSec=0.5
# A crash or a restart of the agent leaves its processes running, and the next agent adopts them.
# On `systemctl stop`, the agent stops them itself, or else runctl-cleanup.service does.
KillMode=process
Slice=system-runctl.slice
RestartKillSignal=SIGKILL
OOMPolicy=continue
LimitNOFILE=65536
UMask=0077

[Install]
WantedBy=multi-user.target
"""

# systemd runs none of a unit's commands when it is stopped between two automatic restarts, so this is a second unit.
# It uses neither runctl nor the bundle, because either may be why the agent crashes. Each monitor ends its own tree.
CLEANUP_UNIT = """\
[Unit]
Description=Termination of the processes that a stopped runctl agent has left
StopWhenUnneeded=yes

[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=-systemctl kill --signal=SIGTERM system-runctl.slice
"""


class InstallationOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The paths are those on the servers. A later `init` keeps the options that it is not given."""

    format_version: int = FORMAT_VERSION
    cluster_name: str
    user: str = "runctl"
    executable: str = "/opt/runctl/current/bin/runctl"
    bundle_directory: str = "/etc/runctl"
    data_directory: str = "/var/lib/runctl"


class Manifest(msgspec.Struct, frozen=True):
    server: str
    data_directory: str
    format_version: int = FORMAT_VERSION


@dataclass(frozen=True)
class Bundle:
    server: ServerSpec
    spec: ClusterSpec
    data_directory: Path
    credentials_directory: Path


def write_installation(
    config_path: Path,
    output_directory: Path,
    overrides: dict[str, str],
    *,
    rotate_credentials: bool,
    force: bool = False,
) -> tuple[ClusterSpec, credentials.RotationPhase | None]:
    """Create or update `output_directory`. Existing credentials are kept, or are taken through one rotation phase."""
    config_text = read_config_text(config_path)
    spec = load_config(config_text, str(config_path))
    options = _resolve_options(output_directory, spec, overrides)
    credentials_directory = output_directory / CREDENTIALS_DIRECTORY
    if rotate_credentials and not credentials_directory.is_dir():
        raise BadInputError(f"{output_directory} has no credentials to rotate; pass the --output of the first `init`")
    phase = credentials.get_next_rotation_phase(credentials_directory) if rotate_credentials else None
    if phase and not force:
        check_rotation_readiness(credentials_directory, _build_client_settings(credentials_directory, spec), phase)
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_file_atomically(output_directory / OPTIONS_FILE, msgspec.json.encode(options))
    if phase:
        credentials.rotate_credentials(credentials_directory, spec, phase)
    else:
        credentials.generate_credentials(credentials_directory, spec)
    write_client_settings(output_directory / CLIENT_FILE, _build_client_settings(credentials_directory, spec))
    for manifest_path in (output_directory / SERVERS_DIRECTORY).glob(f"*/{MANIFEST_FILE}"):
        if manifest_path.parent.name not in spec.servers_by_name:
            shutil.rmtree(manifest_path.parent)
    for server in spec.servers:
        _write_bundle(output_directory, server.name, config_text, options)
    return spec, phase


def load_bundle(bundle_directory: Path, data_directory: Path | None = None) -> Bundle:
    manifest_path = bundle_directory / MANIFEST_FILE
    try:
        manifest = decode_versioned(manifest_path.read_bytes(), Manifest, FORMAT_VERSION, manifest_path)
    except (OSError, ValueError) as error:
        raise BadInputError(
            f"cannot read {manifest_path} ({error}); --bundle must be a copy of servers/NAME from `runctl init`"
        ) from error
    spec = load_config_file(bundle_directory / CONFIG_FILE)
    if manifest.server not in spec.servers_by_name:
        raise BadInputError(f"{bundle_directory / CONFIG_FILE} does not list server {manifest.server!r}")
    return Bundle(
        spec.servers_by_name[manifest.server],
        spec,
        data_directory or Path(manifest.data_directory),
        bundle_directory / CREDENTIALS_DIRECTORY,
    )


def _build_client_settings(credentials_directory: Path, spec: ClusterSpec) -> ClientSettings:
    return ClientSettings(
        endpoints=spec.list_api_endpoints(),
        token=credentials.read_expert_token(credentials_directory),
        ca_certificate=(credentials_directory / credentials.CA_BUNDLE_FILE).read_text(),
    )


def _resolve_options(output_directory: Path, spec: ClusterSpec, overrides: dict[str, str]) -> InstallationOptions:
    for name, value in overrides.items():
        # systemd expands or unquotes these characters.
        if not value or not value.isprintable() or set(value) & set("\"'\\%$"):
            raise BadInputError(f"{name}={value!r} is empty, or has a quote, backslash, %, $ or control character")
        if name != "user" and not value.startswith("/"):
            raise BadInputError(f"{name}={value!r} must be an absolute path on the servers")
    options = InstallationOptions(cluster_name=spec.name)
    if (options_path := output_directory / OPTIONS_FILE).exists():
        try:
            options = decode_versioned(options_path.read_bytes(), InstallationOptions, FORMAT_VERSION, options_path)
        except ValueError as error:
            raise BadInputError(
                f"{options_path} is damaged ({error}); repair it, or choose another --output"
            ) from error
    elif any((output_directory / name).exists() for name in (CLIENT_FILE, CREDENTIALS_DIRECTORY, SERVERS_DIRECTORY)):
        raise CommandRefusedError(f"`init` would overwrite files in {output_directory}; choose another --output")
    if options.cluster_name != spec.name:
        raise CommandRefusedError(
            f"{output_directory} belongs to cluster {options.cluster_name!r}; choose another --output"
        )
    return msgspec.structs.replace(options, **overrides)


def _write_bundle(output_directory: Path, server: str, config_text: str, options: InstallationOptions) -> None:
    bundle_directory = output_directory / SERVERS_DIRECTORY / server
    bundle_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    shutil.copytree(
        output_directory / CREDENTIALS_DIRECTORY,
        bundle_directory / CREDENTIALS_DIRECTORY,
        ignore=shutil.ignore_patterns(*credentials.INSTALLER_FILES),
        dirs_exist_ok=True,
    )
    for name in credentials.INSTALLER_FILES:
        # Releases before 0.3.0 put the expert token into every bundle.
        (bundle_directory / CREDENTIALS_DIRECTORY / name).unlink(missing_ok=True)
    files = {
        MANIFEST_FILE: msgspec.json.encode(Manifest(server, options.data_directory)),
        CONFIG_FILE: config_text.encode(),
        UNIT_FILE: UNIT_TEMPLATE.format(server=server, **msgspec.structs.asdict(options)).encode(),
        CLEANUP_UNIT_FILE: CLEANUP_UNIT.encode(),
    }
    for name, content in files.items():
        write_file_atomically(bundle_directory / name, content)
