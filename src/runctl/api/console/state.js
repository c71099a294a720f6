// Everything that the panels show, and how often each part is polled.

import { convertMsToTicks, convertTicksToMs } from "./format.js";
import { Resource } from "./resource.js";

export const PLOT_WINDOW_MS = 300_000;
export const EVENT_LIMIT = 200;
const MAX_LOG_LENGTH = 200_000;
// Listing slots takes the controller's time, so a larger cluster is polled less often.
const POLL_INTERVAL_PER_SLOT_MS = 3;

export class ConsoleState {
  #onChange;
  // Each has a `time` on the clock of performance.now().
  samples = [];
  timelineWindowMs = 900_000;
  logProcessName = "";
  log = null;

  constructor(api, identity, onChange) {
    this.api = api;
    this.identity = identity;
    this.canOperate = ["operator", "expert"].includes(identity.role);
    this.#onChange = onChange;
    const createResource = (path, intervalMs) => new Resource(() => api.get(path), intervalMs, onChange);
    this.status = new Resource((previous) => this.#fetchStatus(previous), 1000, onChange);
    this.settings = new Resource(() => this.#fetchSettings(), 10_000, onChange);
    this.losses = new Resource(() => this.#fetchLosses(), 5000, onChange);
    this.alarms = createResource("/alarms", 2000);
    this.locks = createResource("/locks", 2000);
    this.partitions = createResource("/partitions", 5000);
    this.servers = createResource("/servers", 2000);
    this.slots = createResource("/slots", 2000);
    this.runs = createResource("/runs?limit=100", 3000);
    this.dumps = createResource("/dumps?limit=3", 2000);
    this.events = createResource(`/events?limit=${EVENT_LIMIT}`, 3000);
    this.notes = createResource("/logbook?limit=200", 3000);
    this.disks = createResource("/storage", 5000);
    this.processes = createResource("/processes", 10_000);
  }

  /** Detector time in milliseconds at the latest status, or the browser's time if the status has none. */
  get presentTimeMs() {
    const tick = this.status.value?.present_tick;
    return tick ? convertTicksToMs(tick) : Date.now();
  }

  requestRefresh() {
    for (const member of Object.values(this)) {
      if (member instanceof Resource) member.requestRefresh();
    }
    this.#onChange();
  }

  setTimelineWindow(windowMs) {
    this.timelineWindowMs = windowMs;
    this.requestRefresh();
  }

  selectLogProcess(name) {
    const fetchOutput = async (previous) => {
      const query = previous ? `?${new URLSearchParams({ cursor: previous.cursor })}` : "";
      const page = await this.api.get(`/processes/${encodeURIComponent(name)}/logs${query}`);
      return { cursor: page.cursor, text: ((previous?.text ?? "") + page.text).slice(-MAX_LOG_LENGTH) };
    };
    this.logProcessName = name;
    this.log = name ? new Resource(fetchOutput, 1000, this.#onChange) : null;
    this.#onChange();
  }

  /** Prepend the API server's samples, so that the plots do not start empty. */
  async loadSamples() {
    const history = await this.api.get("/status/history");
    const samples = history.map((sample) => ({ ...sample, time: performance.now() - 1000 * sample.age_s }));
    this.samples.unshift(...samples.filter((sample) => sample.time < (this.samples[0]?.time ?? Infinity)));
  }

  async #fetchStatus(previous) {
    const status = await this.api.get("/status", { isProbe: true });
    const time = performance.now();
    this.samples = this.samples.filter((sample) => sample.time > time - PLOT_WINDOW_MS);
    if (status.bytes_per_s !== null) {
      this.samples.push({ time, bytes_per_s: status.bytes_per_s, min_ring_headroom_s: status.min_ring_headroom_s });
    }
    if (JSON.stringify(status.partitions) !== JSON.stringify(previous?.partitions)) this.runs.requestRefresh();
    return status;
  }

  async #fetchSettings() {
    const settings = await this.api.get("/console/settings");
    this.api.setEndpoints(settings.endpoints);
    this.api.probeStandbyEndpoints();
    for (const resource of [this.servers, this.slots, this.runs, this.dumps, this.losses, this.processes]) {
      resource.intervalMs = Math.max(resource.intervalMs, settings.slot_count * POLL_INTERVAL_PER_SLOT_MS);
    }
    return settings;
  }

  #fetchLosses() {
    const startTick = convertMsToTicks(Math.max(0, this.presentTimeMs - this.timelineWindowMs));
    return this.api.get(`/gaps?losses_only=true&start_tick=${startTick}`);
  }
}
