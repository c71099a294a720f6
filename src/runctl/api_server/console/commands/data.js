// The commands that annotate runs and archive files.

import { api, buildPath } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { buildReasonField } from "./fields.js";

export const buildTagCommand = (runNumber) => ({
  label: "Tag",
  title: `Tag run ${runNumber}`,
  description: "This replaces the run's tag. The choice none removes it.",
  fields: [{ name: "tag", label: "Tag", options: ["good", "bad", "none"], required: true }, buildReasonField(true)],
  path: "/runs/tag",
  body: { run_number: runNumber },
});

const MARK_DESCRIPTION = "Check the copy first. The mark allows the files of a real dump to be deleted here.";
const MARK_COMMAND = {
  fields: [{ name: "location", label: "Location of the copy", required: true, maxlength: 1000 }],
  path: "/files/mark-copied",
};

/** `files` is null if they could not be listed. */
function describeMark(files) {
  if (!files) return `${MARK_DESCRIPTION} This replaces any recorded location.`;
  const locations = [...new Set(files.map((file) => file.offsite_copy?.location).filter(Boolean))];
  if (!locations.length) return MARK_DESCRIPTION;
  const listed = locations.map((location) => `“${location}”`).join(", ");
  return `${MARK_DESCRIPTION} This replaces ${formatCount(locations.length, "recorded location")}: ${listed}.`;
}

async function fetchAllFiles(filters) {
  const files = [];
  for (;;) {
    const page = await api.get(buildPath("/files", { ...filters, after: files.at(-1)?.name }));
    if (!page.length) return files;
    files.push(...page);
  }
}

export const buildMarkCopiedCommand = (file) => ({
  ...MARK_COMMAND,
  label: "Mark copied",
  title: `Mark ${file.name} as copied off site`,
  description: describeMark([file]),
  body: { names: [file.name] },
});

/** `noun` is "run" or "dump". */
export function buildMarkAllCopiedCommand(noun, number) {
  // Each dialog has its own resource, because the list of an earlier one lacks the marks that it made.
  let resourceKey = null;

  function rebuildForm() {
    resourceKey ??= `marked-files/${performance.now()}`;
    const files = getResource(resourceKey, undefined, () => fetchAllFiles({ [noun]: number }));
    if (!files.value && !files.error) return { rebuildForm };
    resourceKey = null;
    return { description: describeMark(files.value), rebuildForm: null };
  }

  return {
    ...MARK_COMMAND,
    label: "Mark all copied",
    title: `Mark all files of ${noun} ${number} as copied off site`,
    body: { [`${noun}s`]: [Number(number)] },
    rebuildForm,
  };
}
