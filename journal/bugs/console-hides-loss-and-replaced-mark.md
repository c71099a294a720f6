# The console understated a loss, and replaced a mark silently

**Found by:** an independent model tester of the console.

**Symptom:** The badge of a run with lost data was "not all data was verified". "Mark all copied" replaced a recorded location
without saying so.

**Cause:** The badge showed only the verdict `incomplete`, which also covers pending and released data. The dialog did not read
the files' marks.

**Fix:** A loss has the critical badge "data was lost". Both dialogs that mark files list the recorded locations that they
replace. The API still replaces a mark, as its reference says, because that is how a wrong one is corrected.

**Test:** `test_verification_is_intact_only_if_everything_was_read`, whose case for a loss had required the old text, and
`test_marking_all_files_names_the_locations_that_it_replaces`, in `tests/console/test_outcomes.py`.

**Cost:** The dialog lists the files before it opens.
