# Shortening the manual for 0.4.0

## Problem

The manual of 0.3.1 (21c2ec3b) had 57,806 words in `docs/` and no reading order. The features of 0.4.0 brought it to 76,024.
Many pages listed each fixed bug's special case beside the rule that a user needs. The goal was half the length, without
losing a reason, limit, format, method or upgrade step that still holds.

| Words, by `wc -w` | Before (30c7f9e2) | After the cut (0a570e28) | After the review |
|---|---|---|---|
| The reviewed pages | 64,401 | 36,268 | 37,320 |
| `CHANGELOG.md` | 7,028 | 2,471 | 2,645 |

The reviewed pages are those of `docs/` except performance, scale, benchmarks, guarantees and known issues. They include the
generated references, and after the cut the new tutorial and reading order. They are at 58% of their length, so the cut missed half.

## The cut

Each page was rewritten from its reader's task. Thresholds and internal special cases were left to the modules and the journal.
Measurements of earlier commits moved to their journal entries. The command reference lists shared options once, and the
configuration's keys and defaults come from the schema.

## The check

A model that wrote neither version read both in full. No person has reviewed the result. It also listed each identifier and
option of the old pages that no new page has, and compared doubtful sentences with the source. It did not run the examples, or
check every sentence against the source, so an error that both versions share can remain.

It restored 69 facts and corrected 18 sentences.

| Lost at first | Examples |
|---|---|
| Ways to lose data | `exclude` also removes a slot from dumps. `mute` also silences triggers. A process whose agent is down is not told of a dump. A stream above its declared rate overwrites unsaved data. |
| Procedures | The order of a rotation's files, the second `token revoke admin`, and which etcd members a cold start waits for |
| Defaults and interfaces | The metrics' names, the arguments of `write_frames`, and which replica follows a slot |
| The changelog | The fixes of wrong answers had become one sentence without their symptoms. |

Most corrections were of a condition that had been dropped, which made the sentence too general. Every `drain` seemed to need
all cell controllers, and any `defaultdict` of a built-in type seemed to be storable. A required follower that is behind was
missing from the causes of `degraded`. One sentence had a wrong reason: a capacity margin above 2 is a lower bound because the
measurement ends early, and not because the best of three counts.

Left out on purpose: the console's list of pages, the table of `doctor`'s checks, and most fields of JSON replies. The console,
the command and `openapi.json` show these themselves.

No test compares the generated references with the code. `python docs/generate_reference.py` must leave `git diff` empty.
