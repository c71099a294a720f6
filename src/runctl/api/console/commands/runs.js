// The commands of a partition, its run and its queue.

import { status } from "../core/cluster.js";
import { formatCount, formatRunSettings } from "../core/format.js";
import { getResource } from "../core/resource.js";

const MAX_DURATION_MINUTES = 366 * 24 * 60;
const RUN_TRANSITIONS = {
  pause: { label: "Pause", description: "Run data is not recorded until you resume. A dump delays the pause." },
  resume: { label: "Resume", description: "Recording continues under the same run number." },
  stop: { label: "Stop run", description: "Run data is not recorded until the next run. A dump delays the stop." },
};

export const getPartitions = () => getResource("/partitions", 2000);
export const findPartition = (name) => getPartitions().value?.find((partition) => partition.name === name);

async function fetchPartition(name) {
  await getPartitions().refresh();
  return findPartition(name);
}

const describeQueuedRun = (run) => `the queued ${formatRunSettings(run)}${run.comment && ` (“${run.comment}”)`}`;

const listRunFields = ({ isQueued }) => [
  { name: "run_type", label: "Run type", defaultValue: "physics", required: true },
  {
    name: "duration_s",
    label: isQueued ? "Duration in minutes" : "Duration in minutes (optional)",
    type: "number",
    min: 0.1,
    max: MAX_DURATION_MINUTES,
    step: "any",
    required: isQueued,
    parse: (minutes) => 60 * minutes,
  },
  { name: "comment", label: "Comment", maxlength: 1000, keepsDraft: true },
  { name: "is_raw", label: "Also record the raw stream", type: "checkbox" },
  {
    name: "rolls_over",
    label: "Repeat it when it ends and no run is queued",
    type: "checkbox",
    defaultChecked: !isQueued,
  },
];

/** A pending start would otherwise start another run after this one has been stopped. */
function describeStartedRun(name) {
  const runNumber = status.value.partitions.find((partition) => partition.name === name)?.run_number;
  return Boolean(runNumber) && `run ${runNumber} has started`;
}

export const buildStartCommand = (name) => ({
  label: "Start run",
  title: `Start a run in partition ${name}`,
  fields: listRunFields({ isQueued: false }),
  path: "/runs/start?wait=false",
  body: { partition: name },
  findObsolescence: () => describeStartedRun(name),
});

export const buildStartQueuedCommand = ({ name, queue, queue_digest: queueDigest }) => ({
  ...buildStartCommand(name),
  label: "Start queued run",
  description: queue.length ? `This starts ${describeQueuedRun(queue[0])}.` : "The queue is empty.",
  fields: [],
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
    description: `With no gap, this starts ${nextRun}.`,
    path: "/runs/next?wait=false",
    body: { partition: name, run_number: run.number, queue_digest: queueDigest },
    rebuild: async () => buildNextCommand(await fetchPartition(name), run),
  };
}

export const buildConfigureCommand = (name) => ({
  label: "Configure",
  title: `Configure partition ${name}`,
  description: "Its declared processes get ready for a run.",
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
  fields: listRunFields({ isQueued: true }),
  path: "/queue",
  body: { partition: name },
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
