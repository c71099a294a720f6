// Live time per module and downtime by cause, with the gaps of the same period.

import { Button, Panel, Placeholder } from "../components/basic.js";
import { Table } from "../components/table.js";
import { formatTick, renderValue } from "../components/values.js";
import { buildPath } from "../core/api.js";
import { SCAN_INTERVAL_MS, getPresentTimeMs } from "../core/cluster.js";
import { convertTimeToTick } from "../core/format.js";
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
    ${report && html`<${Gaps} filters=${gapFilters} intervalMs=${SCAN_INTERVAL_MS} />`}
  `;
}
