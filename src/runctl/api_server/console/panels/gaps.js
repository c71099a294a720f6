// The ranges without saved data, with one row per fault.

import { LoadedList } from "../components/lists.js";
import { renderValue } from "../components/values.js";
import { buildPath } from "../core/api.js";
import { getScaledInterval, settings } from "../core/cluster.js";
import { convertTicksToMs, formatIdentifier } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { html } from "../core/view.js";

// The latest data of every slot is pending until it is saved. That is a fault only beyond this fraction of the ring.
const MAX_NORMAL_PENDING_FRACTION = 0.5;
const INTENDED_REASONS = ["not_requested", "paused", "excluded"];

const getLengthS = (gap) => convertTicksToMs(BigInt(gap.end_tick) - BigInt(gap.start_tick)) / 1000;

export const getGapKey = (gap) => `${gap.reason} ${gap.start_tick} ${gap.slots} ${gap.streams}`;
export const getGapSeverity = ({ reason }) =>
  [...INTENDED_REASONS, "pending", "unknown"].includes(reason) ? "warning" : "critical";

export function isNotable(gap) {
  if (gap.reason !== "pending" || !gap.is_open) return gap.reason !== "not_requested";
  return getLengthS(gap) > MAX_NORMAL_PENDING_FRACTION * settings.value.ring_depth_s;
}

const COLUMNS = [
  "start_tick",
  { name: "end_tick", render: (gap) => (gap.is_open ? "continuing" : renderValue("end_tick", gap.end_tick)) },
  "length_s",
  { name: "reason", width: 1.5, render: (gap) => formatIdentifier(gap.reason) },
  "streams",
  "slot_count",
  { name: "slots", width: 3 },
];

/** `filters` are the parameters of `GET /gaps`. */
export function Gaps({ filters, intervalMs = getScaledInterval() }) {
  const resource = getResource(buildPath("/gaps/groups", filters), intervalMs);
  const rows = resource.value?.filter(isNotable).map((gap) => ({ ...gap, length_s: getLengthS(gap) }));
  return html`
    <${LoadedList}
      id="gaps"
      title="Gaps"
      prefix="gaps-"
      resource=${resource}
      rows=${rows?.toReversed() ?? null}
      columns=${COLUMNS}
      getKey=${getGapKey}
      pageSize=${10}
      emptyText="No gaps."
    />
  `;
}
