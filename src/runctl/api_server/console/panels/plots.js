// Plots of the data rate and the ring headroom, from the samples that the controller stores.

import { Button, Panel } from "../components/basic.js";
import { Plot } from "../components/plot.js";
import { api, buildPath } from "../core/api.js";
import { getPresentTimeMs, settings } from "../core/cluster.js";
import { MISSING_VALUE, formatRate } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { getParameter, setParameters } from "../core/router.js";
import { html, useState } from "../core/view.js";

const WINDOWS_MS = { "15 min": 900_000, "1 h": 3_600_000, "8 h": 28_800_000, "24 h": 86_400_000 };
const SAMPLE_INTERVAL_MS = 5000;
const SERIES = [
  {
    field: "bytes_per_s",
    label: "Data rate",
    formatValue: formatRate,
    getUpperLimit: (max) => Math.max(1000, 1.1 * max),
    extreme: { label: "highest", select: Math.max },
  },
  {
    field: "min_ring_headroom_s",
    label: "Ring headroom",
    formatValue: (seconds) => `${seconds.toFixed(2)} s`,
    getUpperLimit: (max) => Math.max(max, settings.value.ring_depth_s),
    extreme: { label: "lowest", select: Math.min },
  },
];

export const getWindowMs = () => WINDOWS_MS[getParameter("window")] ?? WINDOWS_MS["15 min"];

async function fetchSamples(previous, windowMs) {
  const limit = windowMs / SAMPLE_INTERVAL_MS;
  const since = previous?.length ? new Date(previous.at(-1).timeMs + 1).toISOString() : null;
  const added = await api.get(buildPath("/status/history", { since, limit }));
  return [...(previous ?? []), ...added.map((sample) => ({ ...sample, timeMs: Date.parse(sample.time) }))].slice(
    -limit,
  );
}

/** A null value interrupts the line where samples are missing. */
function buildPlotData(samples, field) {
  const points = samples.flatMap(({ timeMs, [field]: value }, index) => {
    const followsOutage = index > 0 && timeMs - samples[index - 1].timeMs > 3 * SAMPLE_INTERVAL_MS;
    return [...(followsOutage ? [[timeMs - SAMPLE_INTERVAL_MS, null]] : []), [timeMs, value]];
  });
  return [points.map(([timeMs]) => timeMs / 1000), points.map(([, value]) => value)];
}

export function Plots() {
  const [selectedRange, setSelectedRange] = useState(null);
  const windowMs = getWindowMs();
  const resource = getResource(`samples ${windowMs}`, SAMPLE_INTERVAL_MS, (previous) =>
    fetchSamples(previous, windowMs),
  );
  const samples = resource.value ?? [];
  const range = selectedRange ?? [getPresentTimeMs() - windowMs, getPresentTimeMs()].map((timeMs) => timeMs / 1000);
  const visibleSamples = samples.filter(({ timeMs }) => range[0] <= timeMs / 1000 && timeMs / 1000 <= range[1]);

  function renderWindowButton([label, durationMs]) {
    const selectWindow = () => {
      setSelectedRange(null);
      setParameters({ window: label });
    };
    return html`<${Button} aria-pressed=${durationMs === windowMs && !selectedRange} onClick=${selectWindow}
      >${label}<//
    >`;
  }

  function renderSeries({ field, extreme, ...options }) {
    const values = visibleSamples.map((sample) => sample[field]);
    const extremeText = values.length ? options.formatValue(extreme.select(...values)) : MISSING_VALUE;
    return html`
      <div>
        <div class="row">
          <h3>${options.label}</h3>
          <span class="muted trailing">${extreme.label} ${extremeText}</span>
        </div>
        <${Plot}
          data=${buildPlotData(visibleSamples, field)}
          range=${range}
          onSelectRange=${setSelectedRange}
          ...${options}
        />
      </div>
    `;
  }

  return html`
    <${Panel}
      id="plots"
      title="Trends"
      resources=${[resource]}
      actions=${Object.entries(WINDOWS_MS).map(renderWindowButton)}
    >
      <div class="plots">${SERIES.map(renderSeries)}</div>
    <//>
  `;
}
