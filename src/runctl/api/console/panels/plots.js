// Plots of the data rate and the ring headroom.

import { createElement, createSvgElement } from "../dom.js";
import { formatRate, formatSeconds } from "../format.js";
import { PLOT_WINDOW_MS } from "../state.js";
import { createHeading, createPlaceholder } from "../widgets.js";

// Samples further apart than this are not joined, so an outage shows as a break in the line.
const MAX_SAMPLE_INTERVAL_MS = 6000;
const WINDOW_MINUTES = PLOT_WINDOW_MS / 60_000;

function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 1.5, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/** Return SVG path data in a box of 100 by 100. */
function buildLinePath(samples, field, axisLimit) {
  const startTime = performance.now() - PLOT_WINDOW_MS;
  const commands = samples.map((sample, index) => {
    const isJoined = index > 0 && sample.time - samples[index - 1].time < MAX_SAMPLE_INTERVAL_MS;
    const x = (100 * (sample.time - startTime)) / PLOT_WINDOW_MS;
    const y = 100 * (1 - sample[field] / axisLimit);
    return `${isJoined ? "L" : "M"}${x.toFixed(2)} ${y.toFixed(2)}`;
  });
  return commands.join("");
}

function createAxis(className, labels) {
  return createElement("div", { class: className }, labels.map((label) => createElement("span", {}, label)));
}

function createPlot(state, { title, field, formatValue, minAxisLimit, extremeLabel, selectExtreme }) {
  const samples = state.samples.filter((sample) => sample.time > performance.now() - PLOT_WINDOW_MS);
  const values = samples.map((sample) => sample[field]);
  const axisLimit = roundUpAxisLimit(Math.max(minAxisLimit, ...values));
  const extreme = values.length ? selectExtreme(...values) : null;
  const timeLabels = Array.from({ length: WINDOW_MINUTES }, (_, index) => `−${WINDOW_MINUTES - index} min`);
  return createElement(
    "div",
    {},
    createHeading(title, [state.status], createPlaceholder(`${extremeLabel} sample ${formatValue(extreme)}`)),
    createElement(
      "div",
      { class: "plot" },
      createAxis("y-axis", [axisLimit, axisLimit / 2, 0].map(formatValue)),
      createSvgElement(
        "svg",
        { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
        createSvgElement("path", { class: "grid", d: "M0 0H100M0 50H100M0 100H100" }),
        createSvgElement("path", { class: "line", d: buildLinePath(samples, field, axisLimit) }),
      ),
      createAxis("x-axis", [...timeLabels, "now"]),
    ),
  );
}

export function renderPlots(state) {
  return [
    createPlot(state, {
      title: "Data rate",
      field: "bytes_per_s",
      formatValue: formatRate,
      minAxisLimit: 1000,
      extremeLabel: "highest",
      selectExtreme: Math.max,
    }),
    createPlot(state, {
      title: "Ring headroom of the worst slot",
      field: "min_ring_headroom_s",
      formatValue: formatSeconds,
      minAxisLimit: state.settings.value?.ring_depth_s ?? 1,
      extremeLabel: "lowest",
      selectExtreme: Math.min,
    }),
  ];
}
