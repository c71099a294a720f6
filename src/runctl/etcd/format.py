"""The version of the key schema, and of the files that hold values of the store."""

from runctl.etcd.keys import ROOT_PREFIX, Table

FORMAT_VERSION = 3
FORMAT = Table(ROOT_PREFIX + "format", int)
