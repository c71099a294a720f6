"""The type of a run whose command names none."""

from runctl.model.control import DEFAULT_RUN_TYPE
from runctl.model.spec import ClusterSpec


def get_default_run_type(spec: ClusterSpec) -> str:
    names = spec.run_types_by_name
    return DEFAULT_RUN_TYPE if DEFAULT_RUN_TYPE in names else next(iter(names), DEFAULT_RUN_TYPE)
