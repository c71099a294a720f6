# Defaults and assumptions of an installation that lost data or trust

## Undeclared rates reserved no space for dumps

The rates default to 0, and so did the reserve. Requiring rates would refuse existing files, and a dump's rate cannot be measured before the first dump. So while any
slot lacks a rate for its dump stream, each disk reserves the maximum. Half of the *capacity* was rejected by reading: on a shared file system that is half full, it would refuse all runs.
It is half of what the node uses plus what is free. Archiving yielded to a dump only while twice the reserve was free, which would then never be so; for such a reserve, once suffices.

## A server's name resolved to loopback

Debian maps a host's own name to 127.0.1.1. Listening on all interfaces instead would have exposed the daemons on networks that the configuration does not name. So the agent and
`doctor` refuse it, unless every server's name resolves to loopback. Literal addresses are exempt: otherwise one mistyped host in a simulated cluster would stop all other agents. An agent that has
worked before checks only its own address and falls back to its last working one, so that it can still fetch a corrected configuration.

## etcd's known faults

etcd's changelog of December 2026 has the two directory syncs in 3.5.35 and 3.6.15, and in 3.5.37 and 3.6.18. No release of 3.4 has either, so `doctor` fails all of 3.4. Reading it also gave the stale
reads after a pause or a change of leader, fixed in 3.4.42, 3.5.28 and 3.6.9. Its other entries concern features that runctl does not use, or are fixed in the releases that now pass. No release that passes has been run with runctl.

## A rolling restart into another protocol

The first restarted agent could no longer talk to the cluster. Now the API asks each agent, which runs the installed program with `--protocol-version`. An unknown option means a release before 0.4.0.
The program runs only if its path or file has changed since the agent started, so an ordinary restart starts no process. A link that changes during the restart is not noticed, and 0.3.1 has no such check.

## Processes' output on the wire

Marking the page of output as confidential was not enough. The last line of a process that exits is part of its status, and so of agents' reports, process lists and health, which are now encrypted too. It also reached
the open run's absences, which go to every readout process with each schedule and alert. Encrypting those would load the cipher library into hundreds of processes, so an absence now has only the exit code.

## The authority that a browser imports

| Option | Why not |
|---|---|
| Name constraints in the authority | It must sign for servers that are added later, and existing clusters would need a rotation. |
| Trust the API's own certificate | Each `init` issues a new one, and servers can have different ones. |
| A constrained copy, signed by `init` | Existing clusters would need new bundles, and the API a route for the file. |
| **Chosen:** a constrained copy that the client makes | |

The copy has the authority's name and public key, and a signature from a throwaway key, which verifiers do not check on a trust anchor. Chromium, Firefox and OpenSSL accept the cluster's hosts with it and refuse others, which the
tests check. A trust store that verifies such a signature would refuse the file; those of Windows and macOS have not been tried. `--ca-certificate` stays as it was for programs, whose copy must outlive added servers.
