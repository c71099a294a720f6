# Rotating the installer's token, and refusing an early phase

**Problem.** Every bundle held the `admin` token, and no rotation changed it. A phase that was written before the previous one had
finished locked the cluster out.

**Decisions.**

- Bundles hold the token's digest, and the token goes through the same three phases as the keys. The token table in etcd also has a
  copy of its record, so the API accepts an installer's record only while the bundle lists its digest.
- Named tokens survive a rotation. Ending them would also cover an intruder who had used a bundle, but would cut off alert sources.
  The guide says when to replace them.
- Each monitor records the credentials with which its process started, and agents try the newest key on the front-ends. The record of
  the last rolling restart was rejected as evidence, because a restart can precede the copy of a bundle.

**Tests.** On commit 52dfffc, `test_rotation.py` (row 71) found the token in the bundle, and the old token was accepted after a rotation.
`test_rotating_the_credentials_locks_out_the_old_ones` (row 72) failed there because the early `activate` exited with 0. Its last
step, and `test_status_names_a_server_that_has_another_cluster_key`, require conditions that the release does not have.

## Replaced tests

That deployment test now replaces the front-end after the first rolling restart instead of before it, to see the refusal. Its check
for lost ticks therefore covers the restarts of `activate` and `retire`, and a separate check covers that of `prepare`.
