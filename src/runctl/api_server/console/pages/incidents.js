// Failovers, delays and losses, with their timelines and causes.

import { Placeholder } from "../components/basic.js";
import { LoadedList } from "../components/lists.js";
import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { formatIdentifier } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { html, useMemo } from "../core/view.js";

const COLUMNS = [
  { name: "fault_time", label: "Fault" },
  { name: "detection_s", label: "Detected after" },
  { name: "first_save_s", label: "Saved after" },
  { name: "catch_up_s", label: "Caught up after" },
  "worst_slot",
  { name: "peak_unsaved_age_s", label: "Peak unsaved age" },
  { name: "min_ring_headroom_s", label: "Least headroom" },
  { name: "limiting_resource", label: "Resource", render: (row) => formatIdentifier(row.limiting_resource) },
  { name: "cause", width: 5 },
];

const addCause = (incident) => ({ ...incident, cause: incident.causes.map((cause) => cause.description).join("; ") });

export function IncidentsPage() {
  const resource = getResource("/incidents", SCAN_INTERVAL_MS);
  const report = resource.value;
  const rows = useMemo(() => report?.incidents.map(addCause).reverse(), [report]);
  const servers = report?.unreachable_servers ?? [];
  return html`
    <${LoadedList}
      id="incidents"
      title="Incidents"
      resource=${resource}
      rows=${rows}
      columns=${COLUMNS}
      getKey=${(row) => rows.length - rows.indexOf(row)}
      emptyText="The running writers remember no failover, delay or loss."
    >
      ${servers.length > 0 && html`<${Placeholder}>The histories of ${servers.join(", ")} are missing.<//>`}
    <//>
  `;
}
