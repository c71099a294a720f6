# Wrong assumptions about other software

## Problem

Model testers tried kinds of fault that users of other systems report, each as a script against a real cluster. These are the ones
in the listener, the limits of replicas, the metrics, the client and the HTTP server. Each script failed on 0.3.1 and holds now.

## Kafka: what counts as a rejection

librdkafka prefixes every failure of SASL with "SASL authentication error" and gives it one error code, so a connection that dropped
during the exchange counted as wrong credentials. Either consumer's rejection closed both for 10 s, which is the whole ring.

The text is the only evidence. A lost or malformed exchange continues with `SaslAuthenticateRequest` or `SaslAuthenticateResponse`, and
those no longer count. Matching the brokers' own wordings was rejected, because they differ by mechanism and release.

That alone would leave the listener deaf after one true rejection, as when a broker's password service restarts. So a rejection now only
raises the alarm, and the backoff starts once nothing has been fetched for 5 s. A notice after the script's fault took 0.5 s.
The cost: while one socket still fetches and new ones are rejected, librdkafka retries at its own rate, a token every 10 s for each consumer.
Keeping the old consumers open until their replacements fetch was not built; an ordinary reconnection has no pause, and replays what it missed.

The old test called the error callback by hand, and so could not have shown this. The tests now put a SASL proxy before the mock broker.

## Linux: throttling that a program cannot see

| Option | Result |
|---|---|
| A cgroup's `cpu.max` | Exact, but it needs delegation, and [was removed](last-good-version.md) for its effect on priorities and restarts. Not tried again. |
| CPU affinity or `SCHED_IDLE` | Neither gives a fraction of a core on an idle server. Not built. |
| SIGSTOP to parents first, and SIGCONT to children first | Hides the stop from `waitpid`, but handlers still get SIGCHLD and SIGCONT, and a child that the program stopped is resumed. Not built. |
| `PTRACE_SEIZE` and `PTRACE_INTERRUPT` | Chosen. It needs no privilege for descendants, sends no signal, and ends by itself if the monitor dies. |

A ptrace stop makes `epoll_wait` and a few other calls return `EINTR`, as SIGSTOP did. So only running threads are suspended at first.
That does not hold a sleeping parent that keeps starting brief children, so sleepers follow once the excess has grown three times.
A thread is traced only while it is suspended. A debugger cannot attach then, and a setuid `exec` that is in progress at that instant loses
its privilege. A process that cannot be traced still gets SIGSTOP, and `doctor` warns if that is so for all. With that fallback forced,
the tests of job control and of signals fail.

For memory, `Pss` includes file pages. The code took the minimum of that and the anonymous size, which hid the error until forks
counted one table several times. `Pss_Anon` and `Pss_Shmem` are the documented kinds.

## Prometheus: a counter that cannot fall

The counter was the present sum of all losses, which falls when a file returns.

| Option | Result |
|---|---|
| A gauge | Breaks existing rules and dashboards. |
| Count increases from the process's start | Misses a loss during an outage of the API servers, which is when losses happen. |
| One stored offset for each series | A new loss hides behind a recovered one in the same scrape, and a rollback of etcd counts the old losses again. |
| The peak of each run and dump, stored and merged by maximum | Chosen. Neither order nor repetition matters. |

Only a scrape that sees a new loss writes to etcd. A record that loses the same amount again after a recovery is not counted twice.

## NumPy, h5py and file systems

- pydantic converts an integer that is no `int` through a float. Every request model now converts with `__index__` first.
- HDF5 calls a Python file object, and h5py goes on after an exception in such a call. The writer now runs outside the main thread, where no
  signal handler runs. The first test signalled in the first write of the close, and passed without the fix: only a later call shows the
  error. It now signals in each call.
- Ignoring a failed `flock` would let two downloads append to one file, while each one's digest, which covers only its own bytes, is right.
  Without a lock, a download renames the partial file to a private name, and back if it fails. After SIGKILL that file stays, and is not resumed.

## HTTP

Newer releases of FastAPI add HEAD to each route and older ones do not, and either way it bypassed the queue of reads. One middleware now makes it
a GET that ends after the headers, and labels every body as JSON. That is safe because there are no cookies. Downloads evaluate `If-Match`,
`If-None-Match` and `If-Range`. They have no modification time, so a date in `If-Range` gives the whole file.

CI runs only the demo on the lowest allowed releases. The 750 unit tests of the API and client found two more faults there: before msgspec
0.21 a decoding error is no `ValueError`, so a damaged backup gave an internal error, and typer 0.19 suggests no command. Both bounds were raised.
