# Assembling, numbering and finding trigger records

The targets: each accepted trigger gives exactly one record, complete or with the reasons for what it lacks; a run's counts cost no etcd write per trigger;
and one record among a million is found in under 1 s. [Triggered capture](triggered-capture.md) explains the two streams from which records are built.

## One assembler

Three programs need records: an API server, the exporting client, and `runctl.analysis` on archive files. They differ in how they read, so `records/assembly.py` does no I/O.
It lists the log ranges that it still needs, and takes blocks. Undecided ticks arrive as `pending` gaps, and ticks without a file as `unknown` ones.

A cut can be anywhere in the 10 s after its trigger, which is 1.3 GB of one real slot's `triggered` log at 25 Hz. So the assembler first asks for 0.3 s from the later of the
window's end and the decision's entry, and searches to the deadline only on slots that still lack ticks. The window's end alone is a bad hint: a trigger process is usually late.

## How to know that a record is complete

| Option | Cost | Outcome |
|---|---|---|
| Read the `triggered` logs whole | All triggered data, 400 to 800 MB/s in a real detector, through one API server | Rejected by arithmetic |
| Infer it: the front-end confirmed, and the loss index is empty | Nearly none | Rejected. A front-end that confirms and then drops a cut would give a wrong `complete`. |
| A stream of receipts on every slot | One more log per slot, for writers, controllers and archivers | Rejected for its fixed cost |
| Storage nodes and archivers return only each cut's header | About 100 bytes per cut on the network. The disks still read and checksum everything once. | Chosen. Judging 2 GB of cuts takes 0.55 s. |

A gap inside a cut is provisional until the deadline, because a front-end that lost its memory can repeat the cut. So a record changes its state once.

## The index

| Option | Outcome |
|---|---|
| Number the decisions on each request | Reading a million takes about a minute. |
| Keep them in each API server's memory | The same minute after each restart, and nothing after a release of the files |
| One summary per minute of a run, an hour of them in each etcd key | Chosen. A new API server finds a number among a million in 0.44 s, with the command's start-up. |

A summary is a function of the saved data, so no writer is elected. API servers take turns by rank, 15 s apart. Three rules came from asking how a stored summary could become wrong:

- Saved data can be lost later. A summary has a checksum of the known losses in its ticks, and is computed again if that changes. Its `record_count` stays, so later numbers do not move.
- A recovery of etcd shows saved ticks as gaps for a while, so nothing is stored, or kept from a read, during one.
- A controller that has just taken over reports low saved ticks. For a settled run that would have been an empty list, and is now an error.

We first meant to give a decision to a run by its tick alone, because a restore can renumber runs. That needs every neighbouring run's record, and can disagree with the reply that the
sender got. The decision carries the number instead, and a renumbered run remembers it.

Archive files have no numbers. A file set does not show whether it has the run's start and every recorder, and a number that might be wrong is worse than none.

Finding an ID in etcd would need a filter of about 3 bytes per trigger, 6.5 MB a day. Instead each archive file has a table of its triggers' ticks and ID hashes, written as the file is, and the
archivers search those. Minutes that no archiver has searched are read, so a silent archiver costs only time. The same table serves `runctl.analysis`.

## Measurements

`python -m tests.benchmarks.trigger_records` on a 32-core AMD EPYC virtual machine, with three cases running side by side. [Speed](#speed) has the later figures.
The first version, commit b3c848e9, showed three gaps:

| Step | First version | Then | Change |
|---|---|---|---|
| One ID among 100,000 | 3.2 s | 0.49 s | The archivers' search. Among a million it takes 0.76 s, and 0.94 s at worst. |
| Export 15,000 records on 10 of 600 slots | 27.8 and 32.1 s | 18.1 and 18.1 s | Replies omit empty fragments: 720 MB of table rows beside 91 MB of data. The command also collects garbage less often; the two were not timed apart. |
| List those | 4.0, 4.7 and 3.2 s | 1.8 and 2.0 s | Pages end with a minute, which had been read twice. The benchmark also changed from twelve recorders per decision to the real two, which explains a part. |

`open_files` used to list every log of every file, so it now does that only for files that a read overlaps. With 1,336 archive files, opening them and finding an ID still took 0.99 s, and 1.2 s at worst.
A quarter of that was joining the files' indexes into one array, and h5py's `close` visits every open object of the process. Without the join, and with each file closed at once, 600 files went
from 0.27 to 0.31 s of CPU time to 0.22 to 0.24 s, on a busy machine.

## Speed

`python -m tests.benchmarks.trigger_records` writes a run of 25 triggers a second as archive files, and reads it through one API server, whose thread also plays the archiver. These times are from a 32-core AMD EPYC
virtual machine with the files in the page cache. A command's time includes about 0.3 s of start-up. A look-up's is the median of five, and
the last two columns have the worse of two trials. An export is one process, so use `download` to copy a run at a real detector's rate.

| | 1,000 records, 2 slots each | 1,000,000 such records | 15,000 records, 10 of 600 slots each | 100 records of 20 MB |
|---|---|---|---|---|
| `get triggers`, one number | 0.59 s | 0.40 s | 0.63 s | 0.37 s |
| `get triggers --id` | 0.43 s | 0.76 s | 0.53 s | 0.38 s |
| `export` of one record | 0.68 s | 0.64 s | 0.63 s | 1.0 s |
| `open_files` and `find_record`, export | 0.005 s | 0.025 s | 0.008 s | 0.04 s |
| The same on archive files | 0.006 s | 0.99 s, for 1,336 files | 0.06 s | 0.05 s |
| `get triggers`, all | 0.69 s | 63 s | 2.0 s | 0.40 s |
| `export`, all | 1.1 s | 157 s | 18 s | 7.3 s |
| `iterate_records`, export | 0.14 s | 41 s | 2.8 s | 2.6 s |
| Computing the index again | 0.12 s | 75 s | 15 s | 0.55 s |

## What stays slow

- An export is one process. It wrote 20 MB records at 280 MB/s, where the benchmark's one thread for API server and archiver used 2.1 to 2.4 s of CPU time per GB, and the client 2.8 s (busy machine).
  That is below a real detector's triggered rate, so bulk copies need `download`. The next step is worker processes for ranges of records, as `export` has for modules.
- Tiny records cost Python objects: 157 µs each to export, and 41 µs to iterate, with eight fragments. The tables of an export can be read with h5py directly.
- Computing a lost index takes 75 s per million records, and 1.5 s per minute of 600 slots.

## The live counts load the cluster

While clients poll status on `lab`, each API server rereads up to 600 logs, and never pauses if those reads are slow. In one noisy run each with and without the counts, storage used 3.1 and 1.7 cores,
and a trigger's reply had a p99 of 0.17 and 0.06 s. Commit e5692911 limits the refreshes to a tenth of the time, and suspends them in a dump. It is untested, and so not part of the source.
