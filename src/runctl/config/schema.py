"""The keys and value types of the configuration file. Docstrings become descriptions in the JSON Schema."""

import re
import unicodedata
from pathlib import PurePosixPath
from typing import Annotated, Any, Literal, Self
from urllib.parse import urlsplit

from pydantic import (
    AfterValidator,
    BaseModel,
    BeforeValidator,
    ConfigDict,
    Field,
    PlainSerializer,
    ValidatorFunctionWrapHandler,
    WithJsonSchema,
    WrapValidator,
    model_validator,
)

from runctl.model.addresses import MAX_PORT, parse_address, validate_host
from runctl.model.control import MAX_RUN_DURATION_S, MIN_RUN_DURATION_S
from runctl.model.identifiers import StreamName
from runctl.model.names import parse_slots, validate_name
from runctl.model.spec import DEFAULT_MIN_READY_S, DEFAULT_READY_TIMEOUT_S

MAX_DISK_COUNT = 128
MAX_TRIGGER_TYPE_COUNT = 64
MAX_TRIGGER_RATE_HZ = 1000
# The path becomes part of a node name, which is a file name.
MAX_DISK_PATH_BYTES = 150


def _validate_disk_path(text: str) -> str:
    path = PurePosixPath(text)
    has_controls = any(unicodedata.category(character) == "Cc" for character in text)
    if not text or text != text.strip() or text.startswith("~") or has_controls or ".." in path.parts:
        raise ValueError(f"invalid path {text[:100]!r}: expected a directory such as /mnt/nvme0, without '~' or '..'")
    if len(text.encode()) > MAX_DISK_PATH_BYTES:
        raise ValueError(f"the path exceeds the limit of {MAX_DISK_PATH_BYTES} bytes")
    return str(path)


def _validate_slots(value: Any) -> str:
    parts = value if isinstance(value, list) else [value]
    text = ",".join(map(str, parts))
    parse_slots(text)
    return text


def _expand_exponent(value: Any) -> Any:
    return float(value) if isinstance(value, str) and re.fullmatch(r"[0-9]+(\.[0-9]+)?[eE]\+?[0-9]+", value) else value


def _reject_duplicates(items: list[Any]) -> list[Any]:
    for index, item in enumerate(items):
        if item in items[:index]:
            raise ValueError(f"'{item}' is listed twice")
    return items


def _validate_command(arguments: list[str]) -> list[str]:
    if not arguments or not arguments[0].strip():
        raise ValueError("the first item must name the program")
    return arguments


def _validate_port_name(name: str) -> str:
    if not re.fullmatch(r"[a-z][a-z0-9_-]{0,62}", name):
        raise ValueError(f"invalid port name {name[:100]!r}: expected a-z, then up to 62 of a-z, 0-9, '_' and '-'")
    return name


def _accept_port_name(value: Any, validate_number: ValidatorFunctionWrapHandler) -> Any:
    return value if isinstance(value, str) and value[:1].isalpha() else validate_number(value)


Name = Annotated[str, AfterValidator(validate_name)]
Host = Annotated[str, AfterValidator(validate_host)]
Port = Annotated[int, Field(ge=1, le=MAX_PORT)]
PortOrName = Annotated[
    Port,
    WrapValidator(_accept_port_name),
    PlainSerializer(lambda port: port),
    WithJsonSchema({"type": ["integer", "string"]}),
]
Seconds = Annotated[float, Field(gt=0, le=86400)]
Quantity = Annotated[float, Field(ge=0, le=1e15)]
ByteCount = Annotated[int, Field(ge=0, le=2**62), BeforeValidator(_expand_exponent)]
Argument = Annotated[str, Field(pattern=r"^[^\x00]*$")]
Command = Annotated[list[Argument], AfterValidator(_validate_command)]
SlotList = Annotated[str, BeforeValidator(_validate_slots), WithJsonSchema({"type": ["string", "integer", "array"]})]
RoleName = Literal["controller", "api", "etcd", "storage", "archiver"]


class Section(BaseModel):
    model_config = ConfigDict(extra="forbid", allow_inf_nan=False, defer_build=True)


class DiskSection(Section):
    """An existing directory on a disk of its own. It gets one storage process, whose port follows from `path`."""

    path: Annotated[str, AfterValidator(_validate_disk_path)]
    capacity_bytes: ByteCount | None = None
    port: Port | None = None


class ServerSection(Section):
    """One machine. Its daemons listen on consecutive ports from `base_port`."""

    name: Name
    host: Host
    data_host: Host | None = None
    base_port: Port = 7400
    roles: Annotated[list[RoleName], AfterValidator(_reject_duplicates)] = []
    slot_capacity: int = Field(0, ge=0, le=10_000)
    readout_process_count: int = Field(1, ge=1, le=256)
    bandwidth_bytes_per_s: Quantity | None = None
    cpus: Quantity | None = None
    memory_bytes: ByteCount | None = None
    disk_capacity_bytes: ByteCount | None = None
    disks: list[DiskSection] = Field([], max_length=MAX_DISK_COUNT)
    labels: dict[str, str] = {}


class RackSection(Section):
    """Servers that can fail together. Racks of one `row` share a power feed."""

    name: Name
    row: Name | None = None
    servers: list[ServerSection]


class SiteSection(Section):
    name: Name
    racks: list[RackSection]


class PlacementSection(Section):
    """Selects the servers that match every given key."""

    site: Name | None = None
    rack: Name | None = None
    server: Name | None = None
    labels: dict[str, str] = {}


class FrontendSection(Section):
    """Slots of the front-end at `address`. Rates are per slot, and several entries may share an address."""

    address: Annotated[str, Field(max_length=300), AfterValidator(lambda text: str(parse_address(text)))]
    slots: SlotList
    streams: Annotated[list[StreamName], Field(min_length=1), AfterValidator(_reject_duplicates)] = ["reduced", "raw"]
    reduced_bytes_per_s: Quantity = 0.0
    raw_bytes_per_s: Quantity = 0.0
    placement: PlacementSection | None = None
    # The server whose memory holds the rings. Its agent runs `command`, or `runctl frontend udp` if `udp` is set.
    server: Name | None = None
    command: Command = []
    udp: list[dict[str, Any]] = []


class ModuleSection(Section):
    name: Name
    frontends: list[FrontendSection] = Field(min_length=1)


class PartitionSection(Section):
    """Modules that share one run state machine."""

    name: Name
    modules: list[Name]


class ResourcesSection(Section):
    """What one replica reserves on its server."""

    cpus: Quantity = 0.0
    memory_bytes: ByteCount = 0


class LimitsSection(Section):
    """The most that one replica may use, with all its descendants."""

    cpus: Annotated[float, Field(ge=0.01, le=10_000)] | None = None
    memory_bytes: Annotated[int, Field(ge=2**20, le=2**62), BeforeValidator(_expand_exponent)] | None = None


class CheckSection(Section):
    """Passes if `command` exits with status 0, or if `tcp_port` accepts a connection."""

    command: Command = []
    tcp_port: PortOrName | None = None
    interval_s: Seconds = 2.0
    timeout_s: Seconds = 2.0
    failure_threshold: int = Field(3, ge=1, le=1_000_000)

    @model_validator(mode="after")
    def check_one_method(self) -> Self:
        if bool(self.command) == (self.tcp_port is not None):
            raise ValueError("set exactly one of command and tcp_port")
        return self


class ProcessSection(Section):
    """A command that the agents keep running."""

    name: Name
    command: Command
    replicas: int = Field(1, ge=0, le=10_000)
    partition: Name | None = None
    placement: PlacementSection = Field(default_factory=PlacementSection)
    required: bool = False
    resources: ResourcesSection = Field(default_factory=ResourcesSection)
    environment: dict[Annotated[str, Field(pattern=r"^[^=\x00]+$")], Argument] = {}
    readiness: CheckSection | None = None
    liveness: CheckSection | None = None
    api_role: Literal["viewer", "alert", "operator"] = "viewer"
    follows_run_state: bool = False
    order: int = Field(0, ge=-1_000_000, le=1_000_000)
    transition_timeout_s: Seconds = 10.0
    termination_timeout_s: Seconds = 5.0
    limits: LimitsSection = Field(default_factory=LimitsSection)
    ports: list[Annotated[str, AfterValidator(_validate_port_name)]] = Field([], max_length=32)
    min_ready_s: float = Field(DEFAULT_MIN_READY_S, ge=0, le=86400)
    ready_timeout_s: float = Field(DEFAULT_READY_TIMEOUT_S, gt=0, le=86400)


class RunTypeSection(Section):
    """Processes receive `parameters` at configure. The other keys are defaults for `run start`."""

    name: Name
    parameters: dict[str, Any] = {}
    is_raw: bool = False
    duration_s: Annotated[float, Field(ge=MIN_RUN_DURATION_S, le=MAX_RUN_DURATION_S)] | None = None
    rolls_over: bool = True


class TriggerTypeSection(Section):
    """A trigger at tick T reads out [T - before_s, T + after_s) of `slots`, by default of every slot."""

    name: Name
    before_s: Annotated[float, Field(ge=0, le=86400)]
    after_s: Annotated[float, Field(ge=0, le=86400)]
    slots: SlotList | None = None
    prescale: int = Field(1, ge=1, le=1_000_000_000)
    max_rate_hz: Annotated[float, Field(ge=0.001, le=MAX_TRIGGER_RATE_HZ)] | None = None


class DumpSection(Section):
    """An alert's window is [trigger - pretrigger_s, acceptance + duration_s)."""

    pretrigger_s: Annotated[float, Field(ge=0, le=86400)] = 5.0
    duration_s: Seconds = 100.0
    # The kinds of notice that start a dump although they do not report a present supernova.
    notice_kinds: list[Literal["em", "gw", "archival", "planned", "commanded", "utility"]] = []


class ArchiveSection(Section):
    """An archive file ends with its run or dump, after file_duration_s, or at about file_bytes."""

    file_duration_s: Annotated[float, Field(ge=1, le=86400)] = 60.0
    file_bytes: Annotated[int, Field(ge=2**18, le=2**62), BeforeValidator(_expand_exponent)] = 2_000_000_000
    max_bytes_per_s: Annotated[float, Field(ge=1e5, le=1e15)] | None = None


def _validate_url_host(url: str) -> str:
    parts = urlsplit(url)
    if not parts.hostname or parts.port == 0:
        raise ValueError("the URL needs a host, and a port other than 0")
    return url


WebhookUrl = Annotated[str, Field(pattern=r"^https?://[^\s/]\S*$", max_length=2000), AfterValidator(_validate_url_host)]
HeaderName = Annotated[str, Field(pattern=r"^[A-Za-z0-9_-]{1,100}$")]
HeaderValue = Annotated[str, Field(pattern=r"^[ -~]*$", max_length=8000)]


class WebhookSection(Section):
    """A receiver of alarms and of the start and outcome of each dump."""

    url: WebhookUrl
    headers: dict[HeaderName, HeaderValue] = {}
    min_severity: Literal["notice", "warning", "critical"] = "notice"


class ConfigFile(Section):
    """A runctl cluster."""

    name: Name
    ring_depth_s: Seconds = 10.0
    flush_interval_s: float = Field(0.1, ge=0.01, le=0.5)
    grid_ticks: int = Field(1_250_000, ge=6_250, le=62_500_000)
    utc_offset_s: int = Field(0, ge=-1000, le=1000)
    replica_count: int = Field(2, ge=1, le=5)
    dump: DumpSection = Field(default_factory=DumpSection)
    archive: ArchiveSection = Field(default_factory=ArchiveSection)
    sites: list[SiteSection] = Field(min_length=1)
    modules: list[ModuleSection] = Field(min_length=1)
    partitions: list[PartitionSection] = []
    processes: list[ProcessSection] = []
    run_types: list[RunTypeSection] = []
    trigger_types: list[TriggerTypeSection] = Field([], max_length=MAX_TRIGGER_TYPE_COUNT)
    reboot_command: Command = []
    notifications: list[WebhookSection] = Field([], max_length=20)
    alarm_webhook_url: WebhookUrl | None = None
    simulation: dict[str, Any] = {}
