"""The configuration file: its schema, its validation, and its resolution into a ClusterSpec."""

from runctl.config.errors import ConfigError
from runctl.config.loader import build_json_schema, load_config, load_config_file, read_config_text

__all__ = ["ConfigError", "build_json_schema", "load_config", "load_config_file", "read_config_text"]
