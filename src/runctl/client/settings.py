"""The client's configuration file. It is self-contained, so it can be copied to another machine."""

import os
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
import yaml

from runctl.api.errors import BadInputError
from runctl.node.files import write_new_file

CONFIG_VARIABLE = "RUNCTL_CONFIG"
_MAX_FILE_BYTES = 2**20

_Endpoint = Annotated[str, msgspec.Meta(pattern=r"^https://([\w.-]+|\[[0-9a-fA-F:]+\])(:[0-9]{1,5})?/?$")]


class ClientSettings(msgspec.Struct, frozen=True, kw_only=True):
    endpoints: Annotated[list[_Endpoint], msgspec.Meta(min_length=1)]
    token: Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]
    # The cluster's certificate authority, in PEM format.
    ca_certificate: Annotated[str, msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        # urlsplit raises ValueError for a port above 65535.
        if any(urlsplit(url).port == 0 for url in self.endpoints):
            raise ValueError("the port of an endpoint must not be 0")

    def __repr__(self) -> str:
        return f"ClientSettings(endpoints={self.endpoints})"

    def list_console_urls(self) -> list[str]:
        """Return the console's URL on each endpoint. The cluster does not know forwarded ports, so a URL lists them."""
        ports = ",".join(str(urlsplit(url).port or 443) for url in self.endpoints if is_loopback_url(url))
        return [url.rstrip("/") + (f"/?ports={ports}" if is_loopback_url(url) else "/") for url in self.endpoints]


def is_loopback_url(url: str) -> bool:
    return urlsplit(url).hostname in ("127.0.0.1", "localhost")


def resolve_settings_path(path: Path | str | None = None) -> Path:
    path = path or os.environ.get(CONFIG_VARIABLE)
    if not path:
        raise BadInputError(
            f"no client configuration: pass --config FILE or set {CONFIG_VARIABLE}. "
            "`runctl sim up` and `runctl init` write one, named client.yaml"
        )
    return Path(path)


def load_client_settings(path: Path | str | None = None) -> ClientSettings:
    """Read `path`, or else the file that RUNCTL_CONFIG names."""
    path = resolve_settings_path(path)
    try:
        with open(path, "rb") as file:
            content = file.read(_MAX_FILE_BYTES + 1)
        if len(content) > _MAX_FILE_BYTES:
            raise BadInputError(f"client configuration {path} exceeds the limit of {_MAX_FILE_BYTES} bytes")
        return msgspec.convert(yaml.load(content, yaml.CSafeLoader), ClientSettings)
    except OSError as error:
        raise BadInputError(f"cannot read client configuration {path}: {error.strerror}") from error
    except (yaml.YAMLError, msgspec.ValidationError) as error:
        raise BadInputError(f"{path} is not a valid client configuration: {error}") from error


def write_client_settings(path: Path, settings: ClientSettings) -> None:
    """Replace `path` atomically with a file that only its owner can read."""
    text = yaml.safe_dump({"endpoints": settings.endpoints, "token": settings.token})
    text += "ca_certificate: " + yaml.safe_dump(settings.ca_certificate, default_style="|")
    write_new_file(path, text.encode())
