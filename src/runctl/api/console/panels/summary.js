// The banner that says whether data is safe, and what to do.

import { createElement } from "../dom.js";
import { formatCause, formatRate, formatSeconds, formatSlotTime, formatSlots } from "../format.js";
import { createFieldList, createPlaceholder, createUserText, formatRemedy } from "../widgets.js";

const MAX_CAUSE_COUNT = 3;

/** Health recovers when a fault ends, so losses of the current runs and dump are reported separately. */
function listCurrentLosses({ status, runs, dumps }) {
  const runNumbers = status.value.partitions.map((partition) => partition.run_number);
  const currentRuns = (runs.value ?? []).filter((run) => runNumbers.includes(run.number) && run.state !== "stopped");
  const isCurrentDump = (dump) =>
    dump.state === "capturing" || currentRuns.some((run) => BigInt(run.start_tick) < BigInt(dump.stop_tick));
  const describeLosses = (noun, records) =>
    records
      .filter((record) => Number(record.lost_ticks) > 0)
      .map((record) => ({
        cause: `${noun} ${record.number} has lost ${formatSlotTime(record.lost_ticks)}`,
        remedy: `see \`runctl get gaps --${noun} ${record.number}\`, and note it in the logbook`,
      }));
  return [...describeLosses("dump", (dumps.value ?? []).filter(isCurrentDump)), ...describeLosses("run", currentRuns)];
}

export function summarizeHealth(state) {
  const status = state.status.value;
  if (state.status.isStale) {
    const remedy = "check this computer's network, then try `runctl status`. Capture does not depend on the API.";
    const causes = [{ cause: state.status.describeStaleness(), remedy }];
    return { severity: "unknown", symbol: "?", headline: "STALE: state unknown", causes };
  }
  if (!status) return { severity: "neutral", symbol: "…", headline: "Connecting", causes: [] };
  const losses = listCurrentLosses(state);
  const exclusions = status.exclusions.map(({ slots, operator, reason }) => ({
    cause: `slots ${formatSlots(slots)} are excluded by ${operator}: ${reason}`,
    remedy: "`runctl include` them when they are repaired",
  }));
  const faults = status.conditions.filter((condition) => condition.health !== "healthy");
  const notices = status.conditions.filter((condition) => condition.health === "healthy");
  const rackNotices = notices.filter((condition) => condition.key.startsWith("rack_down/"));
  // A failure in a rack is the usual root cause of lost redundancy, so it comes before everything but a loss of data.
  const criticalFaults = faults.filter((condition) => condition.health === "degraded");
  const causes = [...new Set([...criticalFaults, ...losses, ...rackNotices, ...faults, ...notices, ...exclusions])];
  const buildSummary = (severity, symbol, headline) => ({ severity, symbol, headline, causes });
  if (status.active_controller === null) return buildSummary("critical", "?", "Capture is not confirmed");
  if (status.health === "degraded") return buildSummary("critical", "✕", "Capture is degraded");
  const isCapturing = status.dump_number !== null || status.partitions.some((item) => item.state === "running");
  if (status.health === "at_risk") {
    return buildSummary("warning", "!", isCapturing ? "Recording, but at risk" : "At risk, not recording");
  }
  if (losses.length) return buildSummary("warning", "!", "Recovered, with a loss");
  return isCapturing ? buildSummary("ok", "✓", "Data is safe") : buildSummary("notice", "–", "Healthy, not recording");
}

function createCause({ cause, remedy }) {
  return createElement(
    "div",
    {},
    createElement("p", { class: "cause", title: cause }, createUserText(formatCause(cause))),
    createElement("p", { class: "remedy" }, "What to do: ", formatRemedy(remedy)),
  );
}

function describeActivity({ partitions, dump_number: dumpNumber }) {
  const describePartition = ({ name, state, run_number: runNumber }) =>
    ["running", "paused", "stopping"].includes(state) ? `${name}: run ${runNumber} ${state}` : `${name}: no run`;
  return [...partitions.map(describePartition), ...(dumpNumber ? [`dump ${dumpNumber} in progress`] : [])].join(" · ");
}

export function renderSummary(state) {
  const { severity, symbol, headline, causes } = summarizeHealth(state);
  const status = state.status.isStale ? null : state.status.value;
  const advice = status?.unacknowledged_alarm_count ? "Read and acknowledge the alarms." : "No fault needs attention.";
  return createElement(
    "div",
    { class: `banner ${severity}` },
    createElement("span", { class: "symbol", "aria-hidden": "true" }, symbol),
    createElement(
      "div",
      { class: "headline", role: "status" },
      createElement("h2", {}, headline),
      status && createElement("p", {}, describeActivity(status)),
    ),
    createElement(
      "div",
      { class: "causes" },
      causes.slice(0, MAX_CAUSE_COUNT).map(createCause),
      causes.length > MAX_CAUSE_COUNT && createPlaceholder(`and ${causes.length - MAX_CAUSE_COUNT} more`),
      status && !causes.length && createElement("p", {}, advice),
    ),
    status &&
      createFieldList({
        "Data rate": formatRate(status.bytes_per_s),
        "Ring headroom": formatSeconds(status.min_ring_headroom_s),
        "New alarms": status.unacknowledged_alarm_count,
      }),
  );
}
