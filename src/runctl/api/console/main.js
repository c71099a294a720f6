// The entry point: signs in, then polls and renders the visible panels.

import { updateChildren } from "./dom.js";
import { renderAlarms } from "./panels/alarms.js";
import { renderFooter, renderHeader } from "./panels/connection.js";
import { renderDumps } from "./panels/dumps.js";
import { renderLogs } from "./panels/logs.js";
import { renderMap } from "./panels/map.js";
import { renderPlots } from "./panels/plots.js";
import { renderEvents, renderLogbook, renderRuns, renderStorage } from "./panels/records.js";
import { renderRunControl } from "./panels/run-control.js";
import { renderSummary, summarizeHealth } from "./panels/summary.js";
import { renderTimeline } from "./panels/timeline.js";
import { waitForSession } from "./session.js";
import { ConsoleState } from "./state.js";

const POLL_CHECK_INTERVAL_MS = 100;
const RENDER_INTERVAL_MS = 1000;
// Responses that arrive within this time share one rendering.
const RENDER_DELAY_MS = 150;
// The element ID, the render function, and the resources that are polled while the panel is visible.
const PANELS = [
  ["summary", renderSummary, ["status", "runs", "dumps"]],
  ["header", renderHeader, ["status", "settings"]],
  ["run-control", renderRunControl, ["status", "runs", "locks", "partitions"]],
  ["alarms", renderAlarms, ["alarms"]],
  ["dumps", renderDumps, ["dumps"]],
  ["map", renderMap, ["servers", "slots"]],
  ["plots", renderPlots, ["status", "settings"]],
  ["timeline", renderTimeline, ["runs", "events", "losses"]],
  ["runs", renderRuns, ["runs"]],
  ["logbook", renderLogbook, ["notes"]],
  ["events", renderEvents, ["events"]],
  ["storage", renderStorage, ["disks"]],
  ["logs", renderLogs, ["processes", "log"]],
  ["footer", renderFooter, ["status"]],
].map(([id, renderPanel, resourceNames]) => ({ element: document.getElementById(id), renderPanel, resourceNames }));

const { api, identity } = await waitForSession();
const state = new ConsoleState(api, identity, scheduleRender);
const rootElement = document.getElementById("console");
const tabs = document.querySelectorAll("[role=tab]");
let renderTimer = null;

const listVisiblePanels = () => PANELS.filter((panel) => !panel.element.hidden);

function pollResources() {
  for (const name of listVisiblePanels().flatMap((panel) => panel.resourceNames)) state[name]?.refreshIfDue();
}

function scheduleRender() {
  renderTimer ??= setTimeout(renderPanels, RENDER_DELAY_MS);
}

function renderPanels() {
  renderTimer = null;
  rootElement.classList.toggle("disconnected", state.status.isStale);
  document.title = `${summarizeHealth(state).headline} · ${state.status.value?.name ?? "runctl"}`;
  for (const { element, renderPanel } of listVisiblePanels()) updateChildren(element, renderPanel(state));
}

function selectTab(selectedTab) {
  for (const tab of tabs) {
    tab.setAttribute("aria-selected", tab === selectedTab);
    document.getElementById(tab.getAttribute("aria-controls")).hidden = tab !== selectedTab;
  }
  scheduleRender();
}

for (const tab of tabs) tab.onclick = () => selectTab(tab);
rootElement.hidden = false;
pollResources();
setInterval(pollResources, POLL_CHECK_INTERVAL_MS);
setInterval(scheduleRender, RENDER_INTERVAL_MS);
state.loadSamples().catch((error) => console.warn(`the plots start empty: ${error.message}`));
