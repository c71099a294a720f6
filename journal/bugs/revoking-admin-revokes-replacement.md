# Revoking `admin` after the phase `prepare` also revoked its replacement

**Found by:** an independent model tester of the operator's tools.

**Symptom:** `init --rotate-credentials` refused `activate` for a ready cluster, and after `--force` the final `client.yaml` was refused.

**Cause:** both tokens have the name `admin`, and an API server could not tell that the new one was not in use yet.

**Fix:** `expert.digest` marks the new digest as `pending` until `activate`. A revocation spares that token, unless it is the caller's or the last of its name. After
`activate`, both are revoked as before.

**Test:** `test_revoking_admin_spares_its_replacement_until_that_is_active` in `tests/unit/api/test_rotation.py`.

**Cost:** the new marker in `expert.digest`. A rotation that an earlier release prepared lacks it.
