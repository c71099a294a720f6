# A foreign directory among the manifests crashed the archiver

**Problem.** The archiver took every hidden entry in `manifests` for its own temporary file, and `unlink` fails on a directory such as a file server's `.snapshot`.
The other listings had the same assumption. The archiver deleted foreign `*.writing` files and stopped at a foreign JSON file with a high `format_version`. A storage node
failed on a dangling link and counted foreign bytes as its own. A stray `*.wal` file made an etcd member's cluster ID unreadable, and `doctor` called a directory an exposed secret.

**Fix.** A daemon lists only the names that it generates, and no directories (`list_own_files`). Catching the errors instead was rejected, because an I/O error on one of
the daemon's own files must not look like an absent file. The name is matched before any `stat`, so a link loop cannot fail either.

**Test.** `tests/unit/test_foreign_entries.py` has four kinds of entry under 20 names for each directory.
