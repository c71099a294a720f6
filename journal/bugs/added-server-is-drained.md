# A server that took the name of a removed one was drained

**Found by** an independent model tester of the operator's tools, on a real cluster.

**Symptom.** An archiver was drained and removed as documented. New hardware under the same name was `drained` at once, so new files had one copy and nothing was trimmed.

**Cause.** Drains are stored by server name, and `apply` left those of removed servers in the directives.

**Fix.** The transaction of `apply` keeps only the drains of servers that are in both the old and the new configuration. That also removes the entries that earlier releases have left.

**Test.** `tests/unit/api/test_replaced_server.py`.

**Cost.** A `config rollback` of a removal returns the server to service, where it used to be drained.
