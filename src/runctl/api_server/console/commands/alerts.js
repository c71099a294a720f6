// Alerts and drills. An alert goes to every API server at once, because any one may be cut off from the slots.

import { api, buildPath, sleep } from "../core/api.js";
import { getPresentTick } from "../core/cluster.js";
import { formatDumpName, formatSlots } from "../core/format.js";

const RETRY_INTERVAL_MS = 250;
// After this time, the user decides whether to go on.
const RETRY_TIMEOUT_MS = 60_000;
const IGNORED_ALERT_CAUSES = {
  muted: "alerts from this token are muted",
  test: "the notice is a test",
  retraction: "the notice is a retraction",
  unrelated: "the notice is not about a present supernova",
};

/** `issued_tick` fixes the default trigger time now, however late the alert arrives. */
function buildAlertMessage({ notice, ...values }, requestId, isDrill) {
  const parameters = { request_id: requestId, issued_tick: getPresentTick() };
  if (!notice) {
    const body = JSON.stringify({ ...values, id: values.id ?? requestId, is_drill: isDrill });
    return { path: buildPath("/alerts", parameters), body };
  }
  if (values.id || values.trigger_time) throw new Error("A notice file has its own alert ID and trigger time.");
  return { path: buildPath("/alerts/notice", { ...parameters, drill: isDrill }), body: notice };
}

/** A slot is unconfirmed only if it confirmed the window to none of the servers. */
function mergeResults(results) {
  const [best, ...others] = results.toSorted((a, b) => a.unconfirmed_slots.length - b.unconfirmed_slots.length);
  const otherSlots = others.map((result) => new Set(result.unconfirmed_slots));
  const slots = best.unconfirmed_slots.filter((slot) => otherSlots.every((unconfirmed) => unconfirmed.has(slot)));
  const warnings = [
    ...best.warnings,
    slots.length > 0 && `slots ${formatSlots(slots)} have not confirmed the dump`,
    best.start_tick === null && (IGNORED_ALERT_CAUSES[best.disposition] ?? best.disposition),
  ];
  return { ...best, warnings: warnings.filter(Boolean) };
}

async function broadcastAlert({ path, body }, abortSignal) {
  const deadline = performance.now() + RETRY_TIMEOUT_MS;
  const isConfirmed = (result) => result.start_tick !== null && result.unconfirmed_slots.length === 0;
  while (true) {
    try {
      const results = await api.broadcast(path, body, abortSignal, isConfirmed);
      // A server that is cut off may not know that the source has been unmuted.
      const accepted = results.filter((result) => result.start_tick !== null);
      return mergeResults(accepted.length ? accepted : results);
    } catch (error) {
      if (!error.isTransient || abortSignal.aborted || performance.now() > deadline) throw error;
      await sleep(RETRY_INTERVAL_MS);
    }
  }
}

const buildAlertCommand = (isDrill) => ({
  fields: [
    { name: "trigger_time", label: "Trigger time", placeholder: "When you confirm, or such as 2030-01-31T08:00:00Z" },
    { name: "id", label: "Alert ID (optional)" },
    { name: "notice", label: "Or a SNEWS or GCN notice file", type: "file" },
  ],
  buildMessage: (values, requestId) => buildAlertMessage(values, requestId, isDrill),
  sendMessage: broadcastAlert,
  isIrrevocable: true,
  describeResult: (result) => (result.state ? `${formatDumpName(result)} is ${result.state}` : "no dump was started"),
});

export const DRILL_COMMAND = {
  ...buildAlertCommand(true),
  label: "Start drill",
  title: "Start a drill",
  description: "A drill records raw data like a supernova dump. It is marked as a test, and can be cancelled.",
};

export const ALERT_COMMAND = {
  ...buildAlertCommand(false),
  label: "Send alert",
  title: "Send a supernova alert",
  description: "This starts or extends a dump of raw data from every slot. It cannot be cancelled.",
  isDestructive: true,
};

export const buildCancelDrillCommand = (number) => ({
  label: "Cancel drill",
  title: `Cancel drill ${number}`,
  path: "/dumps/cancel",
  body: { number },
});

export const buildUnmuteCommand = (source) => ({
  label: "Unmute",
  title: `Accept alerts from ${source} again`,
  path: "/alerts/unmute",
  body: { source },
  isForExperts: true,
});
