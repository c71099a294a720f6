// Uptime per module and supernova live time, each with its causes, and the gaps of the same period.

import { Button, Panel, Placeholder } from "../components/basic.js";
import { LoadedList } from "../components/lists.js";
import { Table } from "../components/table.js";
import { FieldList, formatTick, renderValue } from "../components/values.js";
import { buildPath } from "../core/api.js";
import { SCAN_INTERVAL_MS, getPresentTimeMs } from "../core/cluster.js";
import { convertTimeToTick, formatIdentifier } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { getParameter, setParameters } from "../core/router.js";
import { html, useState } from "../core/view.js";
import { Gaps } from "../panels/gaps.js";

const PERIODS_H = { "8 h": 8, "24 h": 24, "7 days": 168, "30 days": 720 };
const FIRST_RUN = "first-run";
const COLUMNS = [
  { name: "module", width: 1.3, render: (row) => row.module ?? html`<strong>Whole detector</strong>` },
  { name: "live_fraction", label: "Live slot time" },
  { name: "all_live_fraction", label: "All slots live" },
  "meets_goal",
  { name: "downtime_slot_s", width: 5 },
];

const INTERVAL_COLUMNS = [
  "start_tick",
  "end_tick",
  { name: "cause", render: (row) => formatIdentifier(row.cause) },
  { name: "dead_s", label: "Dead time" },
  "subject",
];

const formatPastTime = (hours) => new Date(getPresentTimeMs() - 3_600_000 * hours).toISOString().slice(0, 16);

const describePeriod = ({ start_tick: startTick, end_tick: endTick, goal }) =>
  `From ${formatTick(startTick)} to ${formatTick(endTick)}. The goal is ${renderValue("goal", goal)}.`;

/** Return the tick of a UTC time without an offset, or null if `text` is not one. */
function parseTick(text) {
  const timeMs = Date.parse(`${text}Z`);
  return timeMs >= 0 ? convertTimeToTick(timeMs) : null;
}

function PeriodControls({ from, to }) {
  const renderPeriod = ([label, hours]) =>
    html`<${Button} onClick=${() => setParameters({ from: formatPastTime(hours), to: "" })}>${label}<//>`;
  const renderInput = (label, name, value) => html`
    <label class="row">
      ${label}
      <input type="datetime-local" value=${value} onChange=${({ target }) => setParameters({ [name]: target.value })} />
    </label>
  `;
  return html`
    ${Object.entries(PERIODS_H).map(renderPeriod)}
    <${Button} onClick=${() => setParameters({ from: FIRST_RUN, to: "" })}>Since the first run<//>
    ${renderInput("From", "from", from === FIRST_RUN ? "" : from)}${renderInput("To", "to", to)}
  `;
}

function SupernovaLiveTime({ report, resource }) {
  const unwatchedText = renderValue("unwatched_s", report.supernova_unwatched_s);
  const values = {
    supernova_live_fraction: report.supernova_live_fraction,
    live_time_s: report.supernova_live_s,
    dead_time_s: report.supernova_dead_s,
  };
  return html`
    <${Panel} id="live-time" title="Supernova live time" resources=${[resource]}>
      <${FieldList} values=${values} />
      ${
        report.supernova_unwatched_s > 0 &&
        html`<${Placeholder}>
          For ${unwatchedText} of the live time no required follower was declared, so a dump needed an alert from
          elsewhere.
        <//>`
      }
    <//>
    <${LoadedList}
      title="Supernova dead time"
      prefix="dead-"
      rows=${report.supernova_dead_intervals.toReversed()}
      columns=${INTERVAL_COLUMNS}
      getKey=${(row) => `${row.start_tick}/${row.cause}`}
      emptyText="No dead time in this period."
      pageSize=${10}
    />
  `;
}

export function UptimePage() {
  const [defaultFrom] = useState(() => formatPastTime(PERIODS_H["8 h"]));
  const [from, to] = [getParameter("from") || defaultFrom, getParameter("to")];
  const filters = { start_tick: parseTick(from), end_tick: parseTick(to) };
  const resource = getResource(buildPath("/reports/uptime", filters), SCAN_INTERVAL_MS);
  const report = resource.value;
  const gapFilters = { ...filters, start_tick: report?.start_tick };
  return html`
    <${Panel}
      id="uptime"
      title="Uptime"
      resources=${[resource]}
      actions=${html`<${PeriodControls} from=${from} to=${to} />`}
    >
      ${report && html`<${Placeholder}>${describePeriod(report)}<//>`}
      <${Table}
        rows=${report && [report.detector, ...report.modules]}
        columns=${COLUMNS}
        getKey=${(row) => row.module ?? ""}
      />
    <//>
    ${report && html`<${SupernovaLiveTime} report=${report} resource=${resource} />`}
    ${report && html`<${Gaps} filters=${gapFilters} intervalMs=${SCAN_INTERVAL_MS} />`}
  `;
}
