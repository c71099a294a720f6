// The commands of a partition, its run and its queue.

import { status } from "../core/cluster.js";
import { formatAssignments, formatCount, formatRunSettings } from "../core/format.js";
import { getResource } from "../core/resource.js";

const MAX_DURATION_MINUTES = 366 * 24 * 60;
const START_PATH = "/runs/start";
const RUN_TRANSITIONS = {
  pause: { label: "Pause", description: "Run data is not recorded until you resume. A dump delays the pause." },
  resume: { label: "Resume", description: "Recording continues under the same run number." },
  stop: { label: "Stop run", description: "Run data is not recorded until the next run. A dump delays the stop." },
};

export const getPartitions = () => getResource("/partitions", 2000);
const getRunTypes = () => getResource("/run-types", 5000).value;
export const findPartition = (name) => getPartitions().value?.find((partition) => partition.name === name);

async function fetchPartition(name) {
  await getPartitions().refresh();
  return findPartition(name);
}

const describeQueuedRun = (run) => `the queued ${formatRunSettings(run)}${run.comment && ` (“${run.comment}”)`}`;

const UNDECLARED_TYPE = { name: "physics", is_raw: false, duration_s: null, rolls_over: true };
const formatMinutes = (runType) => (runType.duration_s ? String(runType.duration_s / 60) : "");

/** The inputs show the defaults of the selected type. */
function listRunFields(runTypes, isQueued) {
  const initialType = runTypes.find((runType) => runType.is_default) ?? UNDECLARED_TYPE;

  function showDefaults({ target: { value, form } }) {
    const runType = runTypes.find(({ name }) => name === value) ?? initialType;
    form.elements.duration_s.value = formatMinutes(runType);
    form.elements.parameter_assignments.placeholder = formatAssignments(runType.parameters);
    form.elements.is_raw.checked = runType.is_raw;
    if (!isQueued) form.elements.rolls_over.checked = runType.rolls_over;
  }

  const selection = runTypes.length ? { options: runTypes.map(({ name }) => name), onChange: showDefaults } : {};
  return [
    { name: "run_type", label: "Run type", defaultValue: initialType.name, required: true, ...selection },
    {
      name: "duration_s",
      label: isQueued ? "Duration in minutes" : "Duration in minutes (optional)",
      type: "number",
      min: 1 / 60,
      max: MAX_DURATION_MINUTES,
      step: "any",
      required: isQueued,
      defaultValue: formatMinutes(initialType),
      parse: (minutes) => Math.round(60_000 * minutes) / 1000,
    },
    {
      name: "parameter_assignments",
      label: "Parameters to override, one KEY=VALUE per line",
      tag: "textarea",
      rows: 2,
      placeholder: formatAssignments(initialType.parameters),
      // The server parses the values, because JavaScript would round large integers.
      parse: (text) => text.split("\n").filter((line) => line.trim()),
    },
    { name: "comment", label: "Comment", maxlength: 1000, keepsDraft: true },
    { name: "is_raw", label: "Also record the raw stream", type: "checkbox", defaultChecked: initialType.is_raw },
    {
      name: "rolls_over",
      label: "Repeat it when it ends and no run is queued",
      type: "checkbox",
      defaultChecked: !isQueued && initialType.rolls_over,
    },
  ];
}

/** Only the settings that differ from the type's defaults are sent. */
function buildRunForm(partition, { isQueued }) {
  const runTypes = getRunTypes();
  if (!runTypes) return { rebuildForm: () => buildRunForm(partition, { isQueued }) };

  function buildMessage(values, requestId) {
    const runType = runTypes.find(({ name }) => name === values.run_type) ?? UNDECLARED_TYPE;
    const defaults = { ...runType, rolls_over: !isQueued && runType.rolls_over };
    const body = Object.fromEntries(Object.entries(values).filter(([key, value]) => value !== defaults[key]));
    if (runType.duration_s && !values.duration_s) body.is_untimed = true;
    if (!isQueued) return buildStartMessage({ ...body, partition }, requestId);
    return { path: "/queue", body: JSON.stringify({ ...body, partition, request_id: requestId }) };
  }

  return { fields: listRunFields(runTypes, isQueued), buildMessage, rebuildForm: null };
}

/** A start names the last run that the page knew of. It is refused and withdrawn once there has been a later one. */
function buildStartMessage(body, requestId) {
  const precondition = { partition: body.partition, last_run_number: findPartition(body.partition)?.last_run_number };
  return { path: START_PATH, body: JSON.stringify({ ...body, ...precondition, request_id: requestId }), precondition };
}

export const buildStartCommand = (name) => ({
  label: "Start run",
  needsController: true,
  newRunPartition: name,
  title: `Start a run in partition ${name}`,
  ...buildRunForm(name, { isQueued: false }),
});

export const buildStartQueuedCommand = ({ name, queue, queue_digest: queueDigest }) => ({
  ...buildStartCommand(name),
  label: "Start queued run",
  description: queue.length ? `This starts ${describeQueuedRun(queue[0])}.` : "The queue is empty.",
  fields: [],
  buildMessage: (_, requestId) =>
    buildStartMessage({ partition: name, from_queue: true, queue_digest: queueDigest }, requestId),
  rebuildForm: null,
  rebuild: async () => buildStartQueuedCommand(await fetchPartition(name)),
});

/** With `run_number`, a command is refused if another run has started since its dialog opened. */
export const buildTransitionCommand = ({ name, run_number: runNumber }, transition) => ({
  ...RUN_TRANSITIONS[transition],
  title: `${RUN_TRANSITIONS[transition].label.split(" ")[0]} run ${runNumber} of partition ${name}`,
  // A dump can defer the transition for minutes, and the page shows that.
  path: `/runs/${transition}?wait=${transition === "resume" || !status.value.open_dumps.length}`,
  body: { partition: name, run_number: runNumber },
  isDestructive: transition !== "resume",
});

export function buildNextCommand({ name, queue, queue_digest: queueDigest }, run) {
  const nextRun = queue.length ? describeQueuedRun(queue[0]) : `another ${formatRunSettings(run)}`;
  return {
    label: "Next run",
    needsController: true,
    newRunPartition: name,
    title: `End ${run.run_type} run ${run.number} of partition ${name}`,
    description: `With no gap, this starts ${nextRun}. There is a gap if required processes must configure for it.`,
    path: "/runs/next",
    body: { partition: name, run_number: run.number, queue_digest: queueDigest },
    rebuild: async () => buildNextCommand(await fetchPartition(name), run),
  };
}

function listConfigureFields() {
  const options = getRunTypes()?.map(({ name }) => name) ?? [];
  return options.length ? [{ name: "run_type", label: "Run type (optional)", options }] : [];
}

export const buildConfigureCommand = (name) => ({
  label: "Configure",
  needsController: true,
  title: `Configure partition ${name}`,
  description: "Its declared processes get ready for a run.",
  fields: listConfigureFields(),
  path: "/partitions/configure",
  body: { partition: name },
});

export const buildScrapCommand = (name) => ({
  label: "Scrap",
  needsController: true,
  title: `Scrap partition ${name}`,
  description: "Its declared processes return to the initial state.",
  path: "/partitions/scrap",
  body: { partition: name },
});

export const buildEnqueueCommand = (name) => ({
  label: "Queue run",
  title: `Queue a run in partition ${name}`,
  description: "The first queued run starts when a timed run ends, or with Next run.",
  ...buildRunForm(name, { isQueued: true }),
});

export const buildDequeueCommand = (name, run) => ({
  label: "Remove",
  title: `Remove ${run.id} from the queue of partition ${name}`,
  description: `This removes ${describeQueuedRun(run)}.`,
  path: "/queue/remove",
  body: { partition: name, id: run.id },
});

export const buildClearQueueCommand = ({ name, queue, queue_digest: queueDigest }) => ({
  label: "Clear queue",
  title: `Remove ${formatCount(queue.length, "run")} from the queue of partition ${name}`,
  description: queue.map((run) => `${run.id}: ${formatRunSettings(run)}`).join("\n"),
  path: "/queue/clear",
  body: { partition: name, queue_digest: queueDigest },
  rebuild: async () => buildClearQueueCommand(await fetchPartition(name)),
  isDestructive: true,
});
