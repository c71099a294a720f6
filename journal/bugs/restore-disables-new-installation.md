# A restore disabled an installation with other control servers

**Found by** an independent model tester of the operator's tools.

**Symptom.** The control servers of a new installation had new addresses. `store restore` stopped every API server, controller and etcd member, also across restarts.

**Cause.** A store without a configuration took the backup's unchecked. The agents adopted and cached it.

**Fix.** That is refused, also in a dry run, unless the backup's configuration has the running etcd members and controllers, has every running
server at its address, and passes `apply`'s checks of unsafe changes. The message says to `apply` first, after which the restore adds everything else.

**Test.** `test_configuration_of_other_control_servers_is_not_restored` in `tests/unit/api/test_restored_history.py`.

**Without the fix.** Both cases fail if the backup's configuration is not checked.

**Cost.** After such an `apply`, the backup's configuration history is not restored beyond the current generation.
