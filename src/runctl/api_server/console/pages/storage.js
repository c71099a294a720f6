// The disks of both sites, and the archive backlog.

import { Panel } from "../components/basic.js";
import { LoadedList } from "../components/lists.js";
import { FieldList } from "../components/values.js";
import { getScaledResource, settings } from "../core/cluster.js";
import { sumValues } from "../core/format.js";
import { html } from "../core/view.js";

const COLUMNS = [
  { name: "server", width: 1.3 },
  "path",
  { name: "site", width: 1.2 },
  "kind",
  "state",
  "used_bytes",
  "free_bytes",
  "backlog_bytes",
  "write_bytes_per_s",
  { name: "time_to_full_s", width: 1.2 },
  { name: "sync_latency_s", width: 1.2 },
];

/** The figures of a silent server are unknown, not zero. */
const clearUnknownFigures = (disk) =>
  disk.write_bytes_per_s === null ? { ...disk, used_bytes: null, free_bytes: null, backlog_bytes: null } : disk;

function computeTotals(disks) {
  const sumField = (kind, name) => sumValues(disks.filter((disk) => disk.kind === kind).map((disk) => disk[name]));
  const timesToFullS = disks.map((disk) => disk.time_to_full_s).filter((seconds) => seconds !== null);
  // The archivers' shares of the backlog add up to all its future copies.
  const copyCount = Math.min(settings.value.replica_count, disks.filter((disk) => disk.kind === "archiver").length);
  return {
    archive_backlog_bytes: copyCount ? sumField("archiver", "backlog_bytes") / copyCount : null,
    free_in_storage_bytes: sumField("storage", "free_bytes"),
    free_in_the_archive_bytes: sumField("archiver", "free_bytes"),
    shortest_time_to_full_s: timesToFullS.length ? Math.min(...timesToFullS) : null,
  };
}

export function StoragePage() {
  const resource = getScaledResource("/storage");
  return html`
    <${Panel} id="totals" title="Totals" resources=${[resource]}>
      ${resource.value && html`<${FieldList} values=${computeTotals(resource.value)} />`}
    <//>
    <${LoadedList}
      id="disks"
      title="Disks"
      resource=${resource}
      columns=${COLUMNS}
      emptyText="No disks."
      rows=${resource.value?.map(clearUnknownFigures) ?? null}
      getKey=${(disk) => `${disk.server} ${disk.kind} ${disk.path}`}
    />
  `;
}
