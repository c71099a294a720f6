// The latest dumps with their progress, and manual alerts.

import { confirmCommand } from "../dialogs.js";
import { createElement } from "../dom.js";
import { convertTicksToMs, formatDateTime, formatDuration } from "../format.js";
import {
  createBadge, createButton, createHeading, createLossText, createPlaceholder, createRow, createTrailingGroup,
} from "../widgets.js";

const STATE_SEVERITIES = { capturing: "notice", complete: "ok", incomplete: "critical" };
const ALERT_COMMANDS = [
  {
    title: "Start a drill?",
    description: "A drill records raw data like a supernova dump. It is marked as a test, and can be cancelled.",
    label: "Start drill",
    buildBody: () => ({ is_drill: true }),
  },
  {
    title: "Send a supernova alert?",
    description: "This starts or extends a dump of raw data from every slot. It cannot be cancelled.",
    label: "Send alert",
    isDestructive: true,
    buildBody: () => ({}),
  },
].map((command) => ({ ...command, path: "/alerts", idField: "id" }));

function confirmCancellation(state, number) {
  confirmCommand(state, {
    title: `End drill ${number} now?`,
    label: "End drill",
    path: "/dumps/cancel",
    buildBody: () => ({ number }),
  });
}

function createProgress(state, dump) {
  const remainingS = (convertTicksToMs(dump.stop_tick) - state.presentTimeMs) / 1000;
  const remainingText = remainingS > 0 ? `${formatDuration(remainingS)} left` : "waiting for the last ticks";
  const canCancel = state.canOperate && dump.is_drill;
  return [
    createElement("progress", { value: dump.progress, "aria-label": `Progress of dump ${dump.number}` }),
    createRow(
      `${Math.floor(100 * dump.progress)}% · ${remainingText}`,
      createTrailingGroup(canCancel && createButton("End drill", () => confirmCancellation(state, dump.number))),
    ),
  ];
}

function createDump(state, dump) {
  return createElement(
    "article",
    { "data-key": dump.number },
    createRow(
      createElement("h3", {}, `Dump ${dump.number}`),
      dump.is_drill && createBadge("drill"),
      createTrailingGroup(createBadge(dump.state, STATE_SEVERITIES[dump.state])),
    ),
    createPlaceholder([`From ${formatDateTime(dump.start_time)} · lost: `, createLossText(dump.lost_ticks)]),
    dump.state === "capturing" && createProgress(state, dump),
  );
}

export function renderDumps(state) {
  // These stay enabled while the panel is stale, because an alert needs neither etcd nor a controller.
  const buttons = ALERT_COMMANDS.map((command) => createButton(command.label, () => confirmCommand(state, command)));
  return [
    createHeading("Supernova dumps", [state.dumps], state.canOperate && buttons),
    state.dumps.value?.toReversed().map((dump) => createDump(state, dump)),
    state.dumps.value?.length === 0 && createPlaceholder("No dumps."),
  ];
}
