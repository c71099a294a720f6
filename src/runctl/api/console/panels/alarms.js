// The alarm list, with the most urgent first.

import { confirmCommand, createInput } from "../dialogs.js";
import { createElement } from "../dom.js";
import { formatCause, formatDateTime } from "../format.js";
import {
  createBadge, createButton, createHeading, createPlaceholder, createRow, createTrailingGroup, createUserText,
  formatRemedy,
} from "../widgets.js";

const STATE_ORDER = ["active", "acknowledged", "cleared", "shelved"];
const SEVERITY_ORDER = ["critical", "warning", "notice"];
// These are not stored in etcd, so they cannot be acknowledged or shelved.
const OUTAGE_KEYS = ["store_unavailable", "controller_unavailable"];

function compareAlarms(left, right) {
  return (
    STATE_ORDER.indexOf(left.state) - STATE_ORDER.indexOf(right.state) ||
    SEVERITY_ORDER.indexOf(left.severity) - SEVERITY_ORDER.indexOf(right.severity)
  );
}

function listCommands({ key, state, acknowledged_by: acknowledgedBy }) {
  const buildImmediateCommand = (label, path) => ({
    title: `${label} alarm ${key}`, label, path, isConfirmed: true, buildBody: () => ({ key }),
  });
  if (OUTAGE_KEYS.includes(key)) return [];
  if (state === "shelved") return [buildImmediateCommand("Unshelve", "/alarms/unshelve")];
  const shelveCommand = {
    title: `Shelve alarm ${key}?`,
    description: "It is not counted or sent to the webhook during this time, even if it recurs.",
    inputs: [
      createInput("Hours", "hours", { type: "number", value: 8, min: 0.1, max: 720, step: "any", required: true }),
      createInput("Reason", "reason", { required: true }),
    ],
    label: "Shelve",
    path: "/alarms/shelve",
    buildBody: ({ hours, reason }) => ({ key, reason, duration_s: 3600 * Number(hours) }),
  };
  return [...(acknowledgedBy ? [] : [buildImmediateCommand("Acknowledge", "/alarms/acknowledge")]), shelveCommand];
}

function describeState(alarm) {
  switch (alarm.state) {
    case "acknowledged":
      return `Acknowledged by ${alarm.acknowledged_by}`;
    case "shelved":
      return `Shelved by ${alarm.shelved_by} until ${formatDateTime(alarm.shelved_until)}: ${alarm.shelve_reason}`;
    case "cleared":
      return `Cleared ${formatDateTime(alarm.cleared_time)}`;
    default:
      return "Not acknowledged";
  }
}

function createAlarm(state, alarm) {
  const createCommandButton = (command) =>
    createButton(command.label, () => confirmCommand(state, command), { disabled: state.alarms.isStale });
  return createElement(
    "article",
    { class: `alarm ${alarm.state === "active" ? alarm.severity : "neutral"}`, "data-key": alarm.key },
    createRow(
      alarm.cleared_time ? createBadge("cleared") : createBadge(alarm.severity, alarm.severity),
      createElement("h3", {}, alarm.key),
      createTrailingGroup(createPlaceholder(formatDateTime(alarm.raised_time))),
    ),
    createElement("p", { class: "cause", title: alarm.cause }, createUserText(formatCause(alarm.cause))),
    !alarm.cleared_time && createElement("p", { class: "remedy" }, "What to do: ", formatRemedy(alarm.remedy)),
    createRow(
      createPlaceholder(createUserText(describeState(alarm))),
      createTrailingGroup(state.canOperate && listCommands(alarm).map(createCommandButton)),
    ),
  );
}

export function renderAlarms(state) {
  const alarms = state.alarms.value?.toSorted(compareAlarms);
  return [
    createHeading("Alarms", [state.alarms]),
    alarms?.length
      ? createElement("div", { class: "scrollable" }, alarms.map((alarm) => createAlarm(state, alarm)))
      : createPlaceholder(alarms ? "No alarms." : "Loading…"),
  ];
}
