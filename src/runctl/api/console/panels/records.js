// The tables of runs, logbook notes, events and disks.

import { confirmCommand, createInput } from "../dialogs.js";
import {
  MISSING_VALUE, convertTicksToMs, formatBytes, formatDateTime, formatDuration, formatRate, formatSlotTime,
} from "../format.js";
import {
  createBadge, createButton, createEventTable, createHeading, createLossText, createTable, createUserText,
} from "../widgets.js";

export function renderRuns(state) {
  const getStopTimeMs = (run) => (run.stop_tick ? convertTicksToMs(run.stop_tick) : state.presentTimeMs);
  const columns = {
    Run: (run) => run.number,
    Partition: (run) => run.partition,
    Type: (run) => run.run_type,
    State: (run) => createBadge(run.state, run.state === "stopped" ? "neutral" : "notice"),
    "Start (UTC)": (run) => formatDateTime(run.start_time),
    Duration: (run) => formatDuration((getStopTimeMs(run) - convertTicksToMs(run.start_tick)) / 1000),
    Lost: (run) => createLossText(run.lost_ticks),
    Pending: (run) => formatSlotTime(run.pending_ticks),
    Operator: (run) => run.operator,
    Comment: (run) => createUserText(run.comment),
  };
  return [createHeading("Latest runs", [state.runs]), createTable(state.runs.value?.toReversed(), columns, "No runs.")];
}

function openNoteDialog(state) {
  confirmCommand(state, {
    title: "Add a logbook note",
    description: "A note cannot be changed or deleted.",
    inputs: [
      createInput("Note", "text", { required: true, rows: 5 }, "textarea"),
      createInput("Run number (optional)", "runNumber", { type: "number", min: 1 }),
    ],
    label: "Add note",
    path: "/logbook",
    buildBody: ({ text, runNumber }) => ({ text, run_number: runNumber ? Number(runNumber) : null }),
  });
}

export function renderLogbook(state) {
  const columns = {
    "Time (UTC)": (note) => formatDateTime(note.time),
    Author: (note) => note.author,
    Run: (note) => note.run_number ?? MISSING_VALUE,
    Note: (note) => createUserText(note.text),
  };
  const addButton = state.canOperate && createButton("Add note", () => openNoteDialog(state));
  return [
    createHeading("Latest notes", [state.notes], addButton),
    createTable(state.notes.value?.toReversed(), columns, "No notes."),
  ];
}

export function renderEvents(state) {
  return [createHeading("Latest events", [state.events]), createEventTable(state.events.value)];
}

export function renderStorage(state) {
  const columns = {
    Server: (disk) => disk.server,
    Site: (disk) => disk.site,
    Kind: (disk) => disk.kind,
    State: (disk) => createBadge(disk.state, disk.state === "ready" ? "neutral" : "warning"),
    Used: (disk) => formatBytes(disk.used_bytes),
    Free: (disk) => formatBytes(disk.free_bytes),
    Backlog: (disk) => formatBytes(disk.backlog_bytes),
    "Write rate": (disk) => formatRate(disk.write_bytes_per_s),
    "Time to full": (disk) => formatDuration(disk.time_to_full_s),
  };
  return [createHeading("Disks", [state.disks]), createTable(state.disks.value, columns, "No disks.")];
}
