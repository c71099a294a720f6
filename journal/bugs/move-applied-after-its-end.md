# A refused or finished `move` is applied later

**Found by** an independent model tester of the fixes to commands and tokens.

**Symptom** A move that lost a race for capacity had an unknown outcome, and its repeat later moved the slot under another
token's control lock. A delayed attempt of a finished move undid a later move back.

**Cause** The controller's refusal after the dry run was stored nowhere, and `MoveSlots` did not name its command.

**Fix** `MoveSlots` has the command's key. Under the lock that orders moves, the controller refuses a command that has a
result, and stores its own refusal as the result. If another cell or an earlier attempt may have moved slots, the result
says so. A move whose controller never answers stays pending until it is repeated or
[abandoned](pending-command-cannot-be-ended.md).

**Test** `tests/simulation/test_move_results.py`.

**Cost** One more etcd read per move; not measured. `MoveSlots` has the new fields `command_key` and `is_partial`.
