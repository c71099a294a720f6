"""The endpoints of the HTTP API, one module per topic.

Each module defines `router`, whose paths are relative to /api/v1. It may also define `SERVICES`: classes with
`__init__(context)` and `async run()`, which run as long as the server, and which `context.get_service` returns.
"""

import importlib
import pkgutil
from types import ModuleType


def load_route_modules() -> list[ModuleType]:
    return [importlib.import_module(f"{__name__}.{module.name}") for module in pkgutil.iter_modules(__path__)]
