"""The settings and the configuration that a run takes from its type."""

from typing import Any

from msgspec.structs import replace

from runctl.model.control import RunConfiguration, RunSettings
from runctl.model.default_run_type import get_default_run_type
from runctl.model.names import describe_unknown_name
from runctl.model.spec import ClusterSpec, RunTypeSpec
from runctl.runs.parameters import Parameters, apply_overrides
from runctl.transport.errors import RefusedError


def resolve_run_type(spec: ClusterSpec, name: str | None) -> RunTypeSpec:
    """Any name is valid until types are declared."""
    name = name or get_default_run_type(spec)
    if spec.run_types and name not in spec.run_types_by_name:
        raise RefusedError(describe_unknown_name("run type", name, spec.run_types_by_name))
    return spec.run_types_by_name.get(name) or RunTypeSpec(name=name)


def build_run_settings(spec: ClusterSpec, run_type: str | None, **overrides: Any) -> RunSettings:
    """An override of None leaves the type's default."""
    declared = resolve_run_type(spec, run_type)
    defaults = RunSettings(
        run_type=declared.name, is_raw=declared.is_raw, duration_s=declared.duration_s, rolls_over=declared.rolls_over
    )
    return replace(defaults, **{key: value for key, value in overrides.items() if value is not None})


def get_declared_parameters(spec: ClusterSpec, run_type: str | None) -> Parameters | None:
    """Return None if no types are declared. A run may then have any parameters."""
    return resolve_run_type(spec, run_type).parameters if spec.run_types else None


def find_configuration(spec: ClusterSpec, run_type: str, overrides: Parameters) -> RunConfiguration | None:
    if declared := spec.run_types_by_name.get(run_type):
        return RunConfiguration(run_type, apply_overrides(declared.parameters, overrides))
    return RunConfiguration(run_type, overrides) if overrides else None
