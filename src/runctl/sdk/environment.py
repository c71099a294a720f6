"""The environment variables that the agent sets for a declared process."""

import os


def get_variable(name: str, remedy: str = "declare this program under `processes`") -> str:
    if name not in os.environ:
        raise RuntimeError(f"{name} is not set; {remedy}")
    return os.environ[name]
