// The commands that annotate runs and archive files.

import { buildReasonField } from "./fields.js";

export const buildTagCommand = (runNumber) => ({
  label: "Tag",
  title: `Tag run ${runNumber}`,
  description: "This replaces the run's tag. The choice none removes it.",
  fields: [{ name: "tag", label: "Tag", options: ["good", "bad", "none"], required: true }, buildReasonField(true)],
  path: "/runs/tag",
  body: { run_number: runNumber },
});

export const buildMarkCopiedCommand = (label, subject, selection) => ({
  label,
  title: `Mark ${subject} as copied off site`,
  description: "Check the copy first. The mark allows the files of a real dump to be deleted here.",
  fields: [{ name: "location", label: "Location of the copy", required: true, maxlength: 1000 }],
  path: "/files/mark-copied",
  body: selection,
});
