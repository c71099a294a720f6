"""Prints the audit of the simulated cluster in the given directory. `audit_cluster` runs this on its network."""

import sys

import msgspec

from runctl.sim.audit.collection import audit_directory
from runctl.sim.audit.report import AuditError
from runctl.sim.layout import ClusterLayout

if __name__ == "__main__":
    try:
        sys.stdout.buffer.write(msgspec.json.encode(audit_directory(ClusterLayout(sys.argv[1]))))
    except AuditError as error:
        sys.exit(str(error))
