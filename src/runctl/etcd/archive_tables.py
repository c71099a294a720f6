"""The etcd tables of the archive's files."""

from runctl.etcd.keys import HISTORY_PREFIX, LIVE_PREFIX, STATE_PREFIX, Table
from runctl.model.archive import ArchiveFile, ArchiveRebuild, OffsiteCopy

# Keyed by file name. Only the active controller writes it.
CATALOGUE = Table(HISTORY_PREFIX + "catalogue/", ArchiveFile)
# The off-site marks of a restored backup, keyed by the file's name and SHA-256. The archivers' disks, from which a lost
# catalogue is rebuilt, have no marks. The restore may come before or after that rebuild, so it writes them here.
RESTORED_OFFSITE_COPIES = Table(LIVE_PREFIX + "restored_offsite_copies/", OffsiteCopy)
# It exists from the recovery of an older store until the archivers have been asked about all trimmed ticks.
ARCHIVE_REBUILD = Table(STATE_PREFIX + "archive_rebuild", ArchiveRebuild)
# The start of the name of a loss in ARCHIVE_LOSSES whose file is not known, because an older store has forgotten it.
UNLISTED_PREFIX = "unlisted/"
