// A run's trigger rate, records and dead time.

import { Panel } from "../components/basic.js";
import { Table } from "../components/table.js";
import { FieldList, renderLink } from "../components/values.js";
import { status } from "../core/cluster.js";
import { formatIdentifier, formatNumber } from "../core/format.js";
import { html } from "../core/view.js";

const DEAD_TIME_COLUMNS = [
  { name: "reason", label: "Dead time by reason", render: (row) => formatIdentifier(row.reason) },
  { name: "refused_count", label: "Refused triggers" },
  { name: "dead_fraction", label: "Share" },
  { name: "dead_s", label: "Time" },
];

function Statistics({ statistics }) {
  const values = {
    trigger_rate: `${formatNumber(statistics.rate_hz)} Hz`,
    mean_rate: `${formatNumber(statistics.mean_rate_hz)} Hz`,
    complete_records: statistics.complete_count,
    incomplete_records: statistics.incomplete_count,
    pending_records: statistics.pending_count,
    prescaled_triggers: statistics.prescaled_count,
    dead_fraction: statistics.dead_fraction,
  };
  const buildRow = ([reason, entry]) => ({ reason, dead_fraction: entry.fraction, ...entry });
  const rows = Object.entries(statistics.dead_time).map(buildRow);
  return html`
    <${FieldList} values=${values} />
    ${rows.length > 0 && html`<${Table} rows=${rows} columns=${DEAD_TIME_COLUMNS} getKey=${(row) => row.reason} />`}
  `;
}

/** `resource` holds a run's description. Nothing is shown for a run that takes no triggers. */
export const RunTriggers = ({ resource }) =>
  resource.value?.triggers &&
  html`<${Panel} id="triggers" title="Triggers" resources=${[resource]}>
    <${Statistics} statistics=${resource.value.triggers} />
  <//>`;

export function OpenRunTriggers() {
  const partitions = status.value?.partitions.filter((partition) => partition.triggers) ?? [];
  const renderPartition = ({ name, run_number: number, triggers }) => html`
    <article key=${name}>
      <h3>${renderLink("runs", number, `Run ${number}`)}</h3>
      <${Statistics} statistics=${triggers} />
    </article>
  `;
  return (
    partitions.length > 0 &&
    html`<${Panel} id="triggers" title="Triggers" resources=${[status]}>${partitions.map(renderPartition)}<//>`
  );
}
