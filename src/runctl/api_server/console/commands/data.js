// The commands that annotate runs and archive files.

import { formatCount } from "../core/format.js";
import { buildReasonField } from "./fields.js";

export const buildTagCommand = (runNumber) => ({
  label: "Tag",
  title: `Tag run ${runNumber}`,
  description: "This replaces the run's tag. The choice none removes it.",
  fields: [{ name: "tag", label: "Tag", options: ["good", "bad", "none"], required: true }, buildReasonField(true)],
  path: "/runs/tag",
  body: { run_number: runNumber },
});

const MARK_DESCRIPTION = "Check the copy first. The mark allows the files to be deleted here.";
const MARK_COMMAND = {
  fields: [{ name: "location", label: "Location of the copy", required: true, maxlength: 1000 }],
  path: "/files/mark-copied",
};

function describeMark(files) {
  const locations = [...new Set(files.map((file) => file.offsite_copy?.location).filter(Boolean))];
  if (!locations.length) return MARK_DESCRIPTION;
  const listed = locations.map((location) => `“${location}”`).join(", ");
  return `${MARK_DESCRIPTION} This replaces ${formatCount(locations.length, "recorded location")}: ${listed}.`;
}

export const buildMarkCopiedCommand = (file) => ({
  ...MARK_COMMAND,
  label: "Mark copied",
  title: `Mark ${file.name} as copied off site`,
  description: describeMark([file]),
  body: { names: [file.name] },
});

/** It names the files that the page lists, because others may have been archived since, which nobody has copied. */
export const buildMarkAllCopiedCommand = (files) => ({
  ...MARK_COMMAND,
  label: "Mark all copied",
  title: `Mark ${formatCount(files.length, "listed file")} as copied off site`,
  description: `${describeMark(files)} It marks only ${files.map((file) => file.name).join(", ")}.`,
  body: { names: files.map((file) => file.name) },
});
