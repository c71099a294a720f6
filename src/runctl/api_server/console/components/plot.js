// A time series. Pointing at it, or the arrow keys, show one sample. Dragging selects a range.

import { MISSING_VALUE, formatDateTime, formatTime } from "../core/format.js";
import { html, useLayoutEffect, useRef } from "../core/view.js";

const { uPlot } = globalThis;
const HEIGHT_PX = 150;

function buildOptions({ label, formatValue, getUpperLimit, onSelectRange }, style) {
  const [stroke, gridColor, lineColor] = ["--muted", "--border", "--notice"].map((name) =>
    style.getPropertyValue(name),
  );
  const axis = { stroke, grid: { stroke: gridColor, width: 1 }, ticks: { show: false } };
  const formatTimes = (_, times, _axisIndex, _space, stepS) =>
    times.map((time) => formatTime(1000 * time).slice(0, stepS < 60 ? 8 : 5));

  function reportSelection(plot) {
    const { left, width } = plot.select;
    if (width > 0) onSelectRange([left, left + width].map((position) => plot.posToVal(position, "x")));
    plot.setSelect({ left: 0, width: 0 }, false);
  }

  return {
    width: 0,
    height: HEIGHT_PX,
    cursor: { y: false, drag: { setScale: false, dist: 4 } },
    scales: { y: { range: (_, _min, max) => [0, getUpperLimit(max ?? 0)] } },
    axes: [
      { ...axis, size: 26, space: 70, values: formatTimes },
      { ...axis, size: 70, values: (_, values) => values.map(formatValue) },
    ],
    series: [
      { label: "UTC", value: (_, time) => (time == null ? MISSING_VALUE : formatDateTime(1000 * time)) },
      { label, stroke: lineColor, width: 2, value: (_, value) => (value == null ? MISSING_VALUE : formatValue(value)) },
    ],
    hooks: { setSelect: [reportSelection] },
  };
}

function moveCursor(plot, event) {
  const [times] = plot.data;
  const [firstIndex, lastIndex] = plot.series[0].idxs;
  const index = plot.legend.idx ?? lastIndex + 1;
  const requested = { ArrowLeft: index - 1, ArrowRight: index + 1, Home: firstIndex, End: lastIndex }[event.key];
  if (requested === undefined || !times.length) return;
  event.preventDefault();
  const idx = Math.max(firstIndex, Math.min(lastIndex, requested));
  plot.setCursor({ left: plot.valToPos(times[idx], "x"), top: 0 });
  // Several samples can share one pixel.
  plot.setLegend({ idx });
}

/** `data` is the times in seconds and their values, and `range` is the first and last time to show. */
export function Plot({ data, range, ...options }) {
  const elementRef = useRef();
  const plotRef = useRef();
  useLayoutEffect(() => {
    const element = elementRef.current;
    const plot = (plotRef.current = new uPlot(buildOptions(options, getComputedStyle(element)), data, element));
    const observer = new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height: HEIGHT_PX }));
    observer.observe(element);
    return () => {
      observer.disconnect();
      plot.destroy();
    };
  }, []);
  useLayoutEffect(() => {
    // New samples would move the one that is being read with the keyboard.
    if (elementRef.current.matches(":focus-visible") && plotRef.current.legend.idx != null) return;
    plotRef.current.batch((plot) => {
      plot.setData(data, false);
      plot.setScale("x", { min: range[0], max: range[1] });
    });
  });
  const label = `${options.label}; the arrow keys select a sample`;
  const onKeyDown = (event) => moveCursor(plotRef.current, event);
  return html`<div
    class="plot"
    ref=${elementRef}
    role="figure"
    tabindex="0"
    aria-label=${label}
    onKeyDown=${onKeyDown}
  />`;
}
