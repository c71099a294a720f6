// Each partition's run, its commands and its control lock.

import { confirmCommand, createInput } from "../dialogs.js";
import { createElement } from "../dom.js";
import { convertTicksToMs, formatCount, formatDuration } from "../format.js";
import {
  HEALTH_SEVERITIES, createBadge, createButton, createFieldList, createHeading, createLossText, createPlaceholder,
  createRow, createTrailingGroup, createUserText,
} from "../widgets.js";

const RUN_COMMANDS = {
  pause: { label: "Pause", description: "Run data is not recorded until you resume. A dump delays the pause." },
  resume: { label: "Resume", description: "Recording continues under the same run number." },
  next: { label: "Next run", description: "The run ends, and a new one starts at the same tick, with no gap." },
  stop: { label: "Stop run", description: "Run data is not recorded until the next run. A dump delays the stop." },
};
const ACTIONS_BY_STATE = { running: ["pause", "next", "stop"], paused: ["resume", "stop"] };

function confirmStart(state, partition) {
  confirmCommand(state, {
    title: `Start a run in partition ${partition.name}?`,
    inputs: [
      createInput("Run type", "runType", { value: "physics", required: true }),
      createInput("Duration in minutes, after which the next run starts (optional)", "minutes", {
        type: "number", min: 0.1, step: "any",
      }),
      createInput("Comment", "comment", { maxlength: 1000 }),
      createInput("Also record the raw stream", "isRaw", { type: "checkbox" }),
    ],
    label: "Start run",
    path: "/runs/start?wait=false",
    buildBody: ({ runType, minutes, comment, isRaw }) => ({
      partition: partition.name,
      run_type: runType,
      duration_s: minutes ? 60 * Number(minutes) : null,
      comment,
      is_raw: Boolean(isRaw),
    }),
  });
}

function confirmRunCommand(state, partition, action) {
  const { label, description } = RUN_COMMANDS[action];
  const verb = { pause: "Pause", resume: "Resume", next: "Roll over", stop: "Stop" }[action];
  confirmCommand(state, {
    title: `${verb} run ${partition.run_number} of partition ${partition.name}?`,
    description,
    label,
    isDestructive: action === "stop" || action === "pause",
    path: `/runs/${action}?wait=false`,
    // With run_number, the command is refused if another run has started since the dialog opened.
    buildBody: () => ({ partition: partition.name, run_number: partition.run_number }),
  });
}

function createRunButtons(state, partition, run, lock) {
  const disabled = state.status.isStale || Boolean(lock?.holder && lock.holder !== state.identity.name);
  const actions = ACTIONS_BY_STATE[run?.deferred_action === "pause" ? "paused" : partition.state];
  if (!actions) {
    const isIdle = ["initial", "configured"].includes(partition.state);
    const attributes = { class: "primary", disabled: disabled || !isIdle };
    return createButton("Start run", () => confirmStart(state, partition), attributes);
  }
  return actions.map((action) =>
    createButton(RUN_COMMANDS[action].label, () => confirmRunCommand(state, partition, action), { disabled }),
  );
}

function buildLockCommand({ partition, holder }, userName) {
  if (holder && holder !== userName) {
    return {
      title: `Take over the control lock of partition ${partition}?`,
      description: `${holder} holds it. The event log records the takeover and your reason.`,
      inputs: createInput("Reason", "reason", { required: true }),
      label: "Take over",
      isDestructive: true,
      path: "/locks/acquire",
      buildBody: ({ reason }) => ({ partition, reason, force: true }),
    };
  }
  return {
    title: `Control lock of partition ${partition}`,
    label: holder ? "Release lock" : "Take lock",
    isConfirmed: true,
    path: holder ? "/locks/release" : "/locks/acquire",
    buildBody: () => ({ partition }),
  };
}

function createLockRow(state, lock) {
  const command = buildLockCommand(lock, state.identity.name);
  const button = createButton(command.label, () => confirmCommand(state, command), { disabled: state.status.isStale });
  return createRow(
    createPlaceholder(lock.holder ? `Control lock held by ${lock.holder}` : "Control lock is free"),
    createTrailingGroup(state.canOperate && button),
  );
}

function createPartition(state, partition) {
  const run = state.runs.value?.find((item) => item.number === partition.run_number && item.state !== "stopped");
  const lock = state.locks.value?.find((item) => item.partition === partition.name);
  const details = state.partitions.value?.find((item) => item.name === partition.name);
  return createElement(
    "article",
    { "data-key": partition.name },
    createRow(
      createElement("h3", {}, partition.name),
      createBadge(partition.state, partition.state === "running" ? "notice" : "neutral"),
      createTrailingGroup(createBadge(partition.health, HEALTH_SEVERITIES[partition.health])),
    ),
    createElement(
      "div",
      {},
      run &&
        createFieldList({
          Run: run.number,
          Type: run.run_type,
          Elapsed: formatDuration((state.presentTimeMs - convertTicksToMs(run.start_tick)) / 1000),
          Lost: createLossText(run.lost_ticks),
        }),
      run?.comment && createPlaceholder(createUserText(run.comment)),
      run?.deferred_action && createBadge(`will ${run.deferred_action} when the dump ends`, "warning"),
      details?.queue.length > 0 && createPlaceholder(`${formatCount(details.queue.length, "run")} queued`),
      details?.configure_failure && createElement("p", { class: "error" }, details.configure_failure),
    ),
    state.canOperate && createRow(createRunButtons(state, partition, run, lock)),
    lock && createLockRow(state, lock),
  );
}

export function renderRunControl(state) {
  return [
    createHeading("Run control", [state.status, state.runs, state.locks]),
    state.status.value?.partitions.map((partition) => createPartition(state, partition)),
  ];
}
