// The commands for alarms and the logbook.

import { buildReasonField } from "./fields.js";

const buildAlarmCommand = (label, key) => ({
  label,
  title: `${label} alarm ${key}`,
  path: `/alarms/${label.toLowerCase()}`,
  body: { key },
});

export const buildAcknowledgeCommand = (key) => ({ ...buildAlarmCommand("Acknowledge", key), isImmediate: true });
export const buildUnshelveCommand = (key) => ({ ...buildAlarmCommand("Unshelve", key), isImmediate: true });

export const buildShelveCommand = (key) => ({
  ...buildAlarmCommand("Shelve", key),
  description: "It is not counted or sent to the webhook during this time, even if it recurs.",
  fields: [
    {
      name: "duration_s",
      label: "Hours",
      type: "number",
      defaultValue: 8,
      min: 0.1,
      max: 720,
      step: "any",
      required: true,
      parse: (hours) => 3600 * hours,
    },
    buildReasonField(true),
  ],
});

export const buildNoteCommand = (runNumber) => ({
  label: "Add note",
  title: "Add a logbook note",
  description: "A note cannot be changed or deleted. Escape keeps the draft, and Cancel discards it.",
  fields: [
    { name: "text", label: "Note", tag: "textarea", rows: 6, required: true, keepsDraft: true },
    { name: "run_number", label: "Run (optional)", type: "number", min: 1, defaultValue: runNumber, parse: Number },
  ],
  path: "/logbook",
});
