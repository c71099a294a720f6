// The list of dumps and drills, and one of them.

import { buildCancelDrillCommand } from "../commands/alerts.js";
import { CommandButton } from "../commands/button.js";
import { Badge } from "../components/basic.js";
import { Details } from "../components/details.js";
import { PagedList } from "../components/lists.js";
import { LOST_COLUMN, markUnconfirmedLosses } from "../components/values.js";
import { getScaledInterval, getScaledResource } from "../core/cluster.js";
import { capitalizeText, convertTicksToMs, formatDumpName, formatDuration } from "../core/format.js";
import { html } from "../core/view.js";
import { AlertButtons, getDumpState, renderDumpName } from "../panels/dumps.js";
import { Gaps } from "../panels/gaps.js";
import { Files, Verification } from "../panels/stored-data.js";

const COLUMNS = [
  { name: "dump", width: 1.2, render: renderDumpName },
  { name: "state", width: 1.2, render: (dump) => html`<${Badge} text=${getDumpState(dump)} />` },
  "start_time",
  { name: "length", render: (dump) => formatDuration(convertTicksToMs(dump.stop_tick - dump.start_tick) / 1000) },
  "progress",
  LOST_COLUMN,
  "pending_ticks",
  { name: "sources", width: 2, render: (dump) => [...new Set(dump.alerts.map((alert) => alert.source))].join(", ") },
  "cancelled_by",
];

export const DumpsPage = () => html`
  <${PagedList}
    id="dumps"
    title="Dumps and drills"
    path="/dumps"
    intervalMs=${getScaledInterval()}
    columns=${COLUMNS}
    getKey=${(dump) => dump.number}
    emptyText="No dumps."
    actions=${html`<${AlertButtons} />`}
  />
`;

const adaptFields = ({ number, start_time: startTime, ...dump }) => ({
  ...markUnconfirmedLosses(dump),
  state: getDumpState(dump),
});

export function DumpPage({ name }) {
  const resource = getScaledResource(`/dumps/${encodeURIComponent(name)}`);
  const dump = resource.value;
  const filters = { dump: name };
  const title = capitalizeText(formatDumpName(dump ?? { number: name }));
  const actions =
    dump?.is_drill &&
    html`
      <${CommandButton}
        command=${buildCancelDrillCommand(dump.number)}
        isDisabled=${getDumpState(dump) !== "capturing"}
      />
    `;
  return html`
    <${Details} title=${title} resource=${resource} actions=${actions} adaptFields=${adaptFields} />
    ${
      dump &&
      html`
        <${Gaps} filters=${filters} />
        <${Verification} noun="dump" number=${name} />
        <${Files} prefix="files-" filters=${filters} />
      `
    }
  `;
}
