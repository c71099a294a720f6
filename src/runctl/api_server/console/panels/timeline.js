// Runs, changes of slot owners, and gaps on one time axis.

import { LoadedList } from "../components/lists.js";
import { api, buildPath } from "../core/api.js";
import { getPresentTimeMs, getScaledInterval, getScaledResource } from "../core/cluster.js";
import {
  convertTickToTime,
  convertTimeToTick,
  formatCause,
  formatDateTime,
  formatIdentifier,
  formatTime,
} from "../core/format.js";
import { getResource } from "../core/resource.js";
import { html } from "../core/view.js";
import { renderEvent } from "./events.js";
import { getGapKey, getGapSeverity, isNotable } from "./gaps.js";
import { getWindowMs } from "./plots.js";

const MIN_BAR_WIDTH_PERCENT = 0.3;
const COLUMNS = [
  { name: "startMs", label: "From", width: 1.7, render: (entry) => formatDateTime(entry.startMs) },
  { name: "endMs", label: "Until", render: ({ event, endMs }) => !event && formatEnd(endMs) },
  {
    name: "text",
    label: "What happened",
    width: 7,
    render: (entry) => (entry.event ? renderEvent(entry.event) : renderGap(entry)),
  },
];

const formatEnd = (endMs) => (endMs === Infinity ? "continuing" : formatTime(endMs));
const renderGap = ({ severity, text }) => html`<span class="gap ${severity}" title=${text}>${formatCause(text)}</span>`;

const buildRunEntry = (run) => ({
  key: run.number,
  startMs: convertTickToTime(run.start_tick),
  endMs: run.stop_tick ? convertTickToTime(run.stop_tick) : Infinity,
  severity: "neutral",
  text: `Run ${run.number} (${run.partition})`,
});

function buildEventEntry(event) {
  const timeMs = Date.parse(event.time);
  return { key: event.id, startMs: timeMs, endMs: timeMs, severity: "notice", text: event.message, event };
}

function buildGapEntry(gap) {
  const [severity, reason] = [getGapSeverity(gap), formatIdentifier(gap.reason)];
  const isUndecided = ["pending", "unknown"].includes(reason);
  const outcome = severity === "critical" ? "lost" : isUndecided ? "not confirmed as saved" : "not recorded";
  return {
    key: getGapKey(gap),
    startMs: convertTickToTime(gap.start_tick),
    endMs: gap.is_open ? Infinity : convertTickToTime(gap.end_tick),
    severity,
    text: `data ${outcome} (${reason}) in slots ${gap.slots}`,
  };
}

async function fetchMoveEvents(windowMs) {
  const since = new Date(getPresentTimeMs() - windowMs).toISOString();
  const fetchEvents = (kind) => api.get(buildPath("/events", { kind, since }));
  return (await Promise.all(["slots_moved", "failover"].map(fetchEvents))).flat();
}

function fetchGaps(windowMs) {
  return api.get(buildPath("/gaps/groups", { start_tick: convertTimeToTick(getPresentTimeMs() - windowMs) }));
}

function Lane({ label, entries, startMs, windowMs }) {
  const computePercent = (timeMs) => Math.min(100, Math.max(0, (100 * (timeMs - startMs)) / windowMs));
  const renderBar = ({ key, severity, text, ...entry }) => {
    const left = Math.min(computePercent(entry.startMs), 100 - MIN_BAR_WIDTH_PERCENT);
    const width = Math.max(MIN_BAR_WIDTH_PERCENT, computePercent(entry.endMs) - left);
    return html`<rect key=${key} class=${severity} x="${left}%" width="${width}%" height="100%"
      ><title>${text}</title></rect
    >`;
  };
  return html`<span>${label}</span><svg role="img" aria-label=${label}>${entries.map(renderBar)}</svg>`;
}

export function Timeline() {
  const windowMs = getWindowMs();
  const startMs = getPresentTimeMs() - windowMs;
  const events = getResource(`moves ${windowMs}`, 5000, () => fetchMoveEvents(windowMs));
  // A longer window costs the API server more, and its bars change more slowly.
  const gapsIntervalMs = Math.max(getScaledInterval(), (windowMs * MIN_BAR_WIDTH_PERCENT) / 100);
  const gaps = getResource(`gaps ${windowMs}`, gapsIntervalMs, () => fetchGaps(windowMs));
  const runs = getScaledResource("/runs?limit=200").value ?? [];
  const lanes = {
    Runs: runs.map(buildRunEntry).filter((entry) => entry.endMs >= startMs),
    Moves: events.value?.map(buildEventEntry) ?? [],
    Gaps: gaps.value?.filter(isNotable).map(buildGapEntry) ?? [],
  };
  const entries = [...lanes.Moves, ...lanes.Gaps].sort((left, right) => right.startMs - left.startMs);
  const renderLane = ([label, laneEntries]) =>
    html`<${Lane} label=${label} entries=${laneEntries} startMs=${startMs} windowMs=${windowMs} />`;
  return html`
    <${LoadedList}
      id="timeline"
      title="Moves and gaps"
      resources=${[events, gaps]}
      columns=${COLUMNS}
      pageSize=${10}
      rows=${entries.length || (events.value && gaps.value) ? entries : null}
      getKey=${(entry) => entry.key}
      emptyText="No slot moved and no gap is recorded in this period."
    >
      <div class="lanes">
        ${Object.entries(lanes).map(renderLane)}
        <div class="x-axis">
          ${[0, 1, 2, 3].map((index) => html`<span>${formatTime(startMs + (index * windowMs) / 3)}</span>`)}
        </div>
      </div>
    <//>
  `;
}
