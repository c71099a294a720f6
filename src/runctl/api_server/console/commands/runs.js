// The commands of a partition, its run and its queue.

import { status } from "../core/cluster.js";
import { formatCount, formatRunSettings } from "../core/format.js";
import { getResource } from "../core/resource.js";

const MAX_DURATION_MINUTES = 366 * 24 * 60;
const START_PATH = "/runs/start?wait=false";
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
function buildRunForm(partition, path, { isQueued }) {
  const runTypes = getRunTypes();
  if (!runTypes) return { rebuildForm: () => buildRunForm(partition, path, { isQueued }) };

  function buildMessage(values, requestId) {
    const runType = runTypes.find(({ name }) => name === values.run_type) ?? UNDECLARED_TYPE;
    const defaults = { ...runType, rolls_over: !isQueued && runType.rolls_over };
    const body = Object.fromEntries(Object.entries(values).filter(([key, value]) => value !== defaults[key]));
    if (runType.duration_s && !values.duration_s) body.is_untimed = true;
    return { path, body: JSON.stringify({ ...body, partition, request_id: requestId }) };
  }

  return { fields: listRunFields(runTypes, isQueued), buildMessage, rebuildForm: null };
}

/** A pending start would otherwise start another run after this one has been stopped. */
function describeStartedRun(name) {
  const runNumber = status.value.partitions.find((partition) => partition.name === name)?.run_number;
  return Boolean(runNumber) && `run ${runNumber} has started`;
}

export const buildStartCommand = (name) => ({
  label: "Start run",
  title: `Start a run in partition ${name}`,
  ...buildRunForm(name, START_PATH, { isQueued: false }),
  findObsolescence: () => describeStartedRun(name),
});

export const buildStartQueuedCommand = ({ name, queue, queue_digest: queueDigest }) => ({
  ...buildStartCommand(name),
  label: "Start queued run",
  description: queue.length ? `This starts ${describeQueuedRun(queue[0])}.` : "The queue is empty.",
  fields: [],
  buildMessage: null,
  rebuildForm: null,
  path: START_PATH,
  body: { partition: name, from_queue: true, queue_digest: queueDigest },
  rebuild: async () => buildStartQueuedCommand(await fetchPartition(name)),
});

/** With `run_number`, a command is refused if another run has started since its dialog opened. */
export const buildTransitionCommand = ({ name, run_number: runNumber }, transition) => ({
  ...RUN_TRANSITIONS[transition],
  title: `${RUN_TRANSITIONS[transition].label.split(" ")[0]} run ${runNumber} of partition ${name}`,
  path: `/runs/${transition}?wait=false`,
  body: { partition: name, run_number: runNumber },
  isDestructive: transition !== "resume",
});

export function buildNextCommand({ name, queue, queue_digest: queueDigest }, run) {
  const nextRun = queue.length ? describeQueuedRun(queue[0]) : `another ${formatRunSettings(run)}`;
  return {
    label: "Next run",
    title: `End ${run.run_type} run ${run.number} of partition ${name}`,
    description: `With no gap, this starts ${nextRun}. There is a gap if required processes must configure for it.`,
    path: "/runs/next?wait=false",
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
  title: `Configure partition ${name}`,
  description: "Its declared processes get ready for a run.",
  fields: listConfigureFields(),
  path: "/partitions/configure?wait=false",
  body: { partition: name },
});

export const buildScrapCommand = (name) => ({
  label: "Scrap",
  title: `Scrap partition ${name}`,
  description: "Its declared processes return to the initial state.",
  path: "/partitions/scrap?wait=false",
  body: { partition: name },
});

export const buildEnqueueCommand = (name) => ({
  label: "Queue run",
  title: `Queue a run in partition ${name}`,
  description: "The first queued run starts when a timed run ends, or with Next run.",
  ...buildRunForm(name, "/queue", { isQueued: true }),
});

export const buildDequeueCommand = (name, run) => ({
  label: "Remove",
  title: `Remove entry ${run.position} from the queue of partition ${name}`,
  description: `This removes ${describeQueuedRun(run)}.`,
  path: "/queue/remove",
  body: { partition: name, position: run.position, queue_digest: run.queueDigest },
});

export const buildClearQueueCommand = ({ name, queue }) => ({
  label: "Clear queue",
  title: `Remove ${formatCount(queue.length, "run")} from the queue of partition ${name}`,
  path: "/queue/clear",
  body: { partition: name },
  isDestructive: true,
});
