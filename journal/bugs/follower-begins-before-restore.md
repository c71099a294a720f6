# A follower began anew before a restore, and nobody was told

**Finder.** An independent tester. On a new installation, `apply` starts a follower, and `store restore` then adds the old runs. The follower
had lost its position and state, with no alarm. In the other order, it gets an `unknown` gap and raises `checkpoint_lost`.

**Cause.** Only a first start after a recovery raised the alarm. This first start came before anything showed an earlier installation.

**Fix.** The restore raises the alarm for each process of the backup whose first start is later than the backup. The gap cannot be
delivered any more, because the follower has passed it. Restoring the backup's checkpoints was rejected: they can be days old, and the follower
would repeat what it has processed since. `unit/api/test_follower_first_start.py` fails without the fix.
