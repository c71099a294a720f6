"""Validation of a configuration together with its `simulation` section."""

from pathlib import Path

import msgspec
import yaml

from runctl.api.errors import BadInputError
from runctl.config.document import RoundTripLoader
from runctl.config.loader import load_config, read_config_text
from runctl.model.spec import ClusterSpec
from runctl.sim.documents import Document, format_document
from runctl.sim.frontend.settings import TrafficError, TrafficSettings, assign_traffic_classes, parse_traffic_settings


def validate_document(document: Document) -> tuple[ClusterSpec, TrafficSettings]:
    spec = load_config(format_document(document))
    try:
        settings = parse_traffic_settings(document.get("simulation"))
        assign_traffic_classes(spec, settings)
    except TrafficError as error:
        raise BadInputError(str(error)) from error
    return spec, settings


def read_document(path: Path) -> Document:
    """Parse the file `path`. It is validated as written, so that an error names its own lines."""
    text = read_config_text(path)
    load_config(text, str(path))
    # The copy expands YAML aliases, so an edit changes only one position.
    document: Document = msgspec.to_builtins(yaml.load(text, RoundTripLoader))
    return document
