// The headline that says whether data is safe, and its causes, each with a remedy.

import { alarms, findRecord, getRecentDumps, getServers, settings, status } from "./cluster.js";
import { formatCount, formatDumpName, formatSlotTime, formatSlots, formatTime } from "./format.js";
import { computed } from "./view.js";

// These degrade health because evidence is missing, and say nothing about whether slots are being saved.
const UNCONFIRMED_KEYS = ["cell_unavailable", "controller_isolated", "controller_slow"];

/** A loss without an unacknowledged alarm is called earlier, so that nobody takes it for that of a present fault. */
function describeLoss(noun, name, { number, lost_ticks: lostTicks, is_loss_known: isKnown }) {
  if (!Number(lostTicks)) return null;
  const key = `data_lost/${noun}/${number}`;
  const isNew = Boolean(alarms.value?.some((alarm) => alarm.key === key && alarm.state === "active"));
  const amount = `${isKnown ? "" : "at least "}${formatSlotTime(lostTicks)}`;
  const cause = isNew ? `${name} has lost ${amount}` : `earlier, ${name} lost ${amount}`;
  return { key, cause, isNew, remedy: `see \`runctl get gaps --${noun} ${number}\`, and note it in the logbook` };
}

/** Health recovers when a fault ends, so losses of the current runs and dumps are reported separately. */
function listLosses({ partitions, open_dumps: openDumps }) {
  const runs = partitions.map((partition) => findRecord("/runs", partition.run_number)).filter(Boolean);
  const isCurrent = (dump) =>
    dump?.state === "capturing" || (dump && runs.some((run) => BigInt(run.start_tick) < BigInt(dump.stop_tick)));
  const dumps = [...openDumps.map((dump) => findRecord("/dumps", dump.number)), ...(getRecentDumps().value ?? [])];
  return [
    ...dumps.filter(isCurrent).map((dump) => describeLoss("dump", formatDumpName(dump), dump)),
    ...runs.map((run) => describeLoss("run", `run ${run.number}`, run)),
  ].filter(Boolean);
}

/** Return what is left to do after a repair. No alarm says it, because nothing is faulty. */
function listReminders({ exclusions }) {
  const servers = getServers().value ?? [];
  const reminders = exclusions.map(({ slots, operator, reason }) => ({
    key: `exclusion/${slots[0]}`,
    cause: `slots ${formatSlots(slots)} are excluded by ${operator}: ${reason}`,
    remedy: "`runctl include` them when they are repaired",
    slots,
  }));
  for (const { name, state } of servers.filter((server) => ["draining", "drained", "off"].includes(server.state))) {
    const remedy = `after its maintenance, \`runctl undrain ${name}\``;
    reminders.push({ key: `drain/${name}`, cause: `server ${name} is ${state}`, remedy });
  }
  const idleCount = servers.filter((server) => server.is_rebalance_target).length;
  if (idleCount) {
    const cause = `slots are placed unevenly: ${formatCount(idleCount, "ready server")} without any`;
    reminders.push({ key: "unbalanced", cause, remedy: "`runctl rebalance`" });
  }
  return reminders;
}

function listCauses(report, losses) {
  const { conditions } = report;
  // Present faults precede past losses. A failure in a rack is the usual root cause of lost redundancy.
  const causes = [
    ...conditions.filter((condition) => condition.health === "degraded"),
    ...conditions.filter((condition) => condition.key.startsWith("rack_down/")),
    ...conditions.filter((condition) => condition.health === "at_risk"),
    ...losses.filter((loss) => loss.isNew),
    ...conditions,
    ...losses,
    ...listReminders(report),
  ];
  return [...new Map(causes.map((cause) => [cause.key, cause])).values()];
}

export const describeExclusions = ({ excluded }) => `${excluded.length} of ${settings.value.slot_count} slots excluded`;

function selectHeadline(report, hasLoss) {
  const isCapturing = report.open_dumps.length > 0 || report.partitions.some(({ state }) => state === "running");
  const faults = report.conditions.filter(({ health }) => health === "degraded");
  const isUnconfirmed = faults.length > 0 && faults.every(({ key }) => UNCONFIRMED_KEYS.includes(key));
  if (report.active_controller === null || isUnconfirmed) return ["critical", "?", "Capture is not confirmed"];
  if (report.health === "degraded") return ["critical", "✕", "Capture is degraded"];
  if (report.health === "at_risk") {
    return ["warning", "!", isCapturing ? "Recording, but at risk" : "At risk, not recording"];
  }
  if (report.excluded.length && isCapturing) return ["warning", "!", describeExclusions(report)];
  if (status.isDelayed) return ["unknown", "?", "Waiting for the status"];
  if (hasLoss) return ["warning", "!", "Recovered, with a loss"];
  const runningCount = report.partitions.filter(({ state }) => state === "running").length;
  if (!report.open_dumps.length && runningCount && runningCount < report.partitions.length) {
    return ["notice", "–", `Recording ${runningCount} of ${report.partitions.length} partitions`];
  }
  return isCapturing ? ["ok", "✓", "Data is safe"] : ["notice", "–", "Healthy, not recording"];
}

export const healthSummary = computed(() => {
  if (status.isStale) {
    const cause = `no API server has answered${status.updateTime ? ` since ${formatTime(status.updateTime)}` : ""}`;
    const remedy = "check the API servers, and the network between them and this computer. Capture does not depend on the API.";
    const causes = [{ key: "stale", cause, remedy }];
    return { severity: "unknown", symbol: "?", headline: "STALE: state unknown", causes };
  }
  if (!status.value) return { severity: "neutral", symbol: "…", headline: "Connecting", causes: [] };
  const losses = listLosses(status.value);
  const [severity, symbol, headline] = selectHeadline(status.value, losses.length > 0);
  return { severity, symbol, headline, causes: listCauses(status.value, losses) };
});
