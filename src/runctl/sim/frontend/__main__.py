"""Usage: python -m runctl.sim.frontend FRONTEND_DIRECTORY CREDENTIALS_DIRECTORY"""

import sys
from pathlib import Path

from runctl.sim.frontend.server import run_frontend

if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    run_frontend(Path(sys.argv[1]), Path(sys.argv[2]))
