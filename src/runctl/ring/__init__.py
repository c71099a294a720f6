"""The front-end library: it turns a lab's timestamped frames into rings, and serves those to the cluster.

    frames --> StreamWriter --> RingProducer --> a file in shared memory --> RingReader --> RingServer --> readers

The file is the only link between the two halves, so either may be another process, or restart.
docs/frontends.md is the manual, and docs/ring-layout.md specifies the file.
"""

from runctl.model.frontend_settings import FrontendSettings
from runctl.ring.directory import RingError
from runctl.ring.frontend import Frontend, open_frontend

__all__ = ["Frontend", "FrontendSettings", "RingError", "open_frontend"]
