// The resources that several views share, and the detector clock.

import { api, buildPath } from "./api.js";
import { convertMsToTicks, convertTickToTime, setUtcOffset } from "./format.js";
import { getResource, refreshResources } from "./resource.js";
import { saveSessionValue } from "./session.js";
import { computed, effect, waitUntil } from "./view.js";

// For a request that scans a whole table.
export const SCAN_INTERVAL_MS = 30_000;
// A request that covers every slot takes the controller's time, so a larger cluster is polled less often.
const POLL_INTERVAL_PER_SLOT_MS = 3;

/** The endpoints are saved, so that a reloaded page can fail over before any server has answered. */
async function fetchSettings() {
  const value = await api.get("/console/settings", { isUrgent: true });
  saveSessionValue("endpoints", value.endpoints);
  api.setEndpoints(value.endpoints);
  api.probeStandbyEndpoints();
  setUtcOffset(value.utc_offset_s);
  return value;
}

/** A reply that waited to be read gives too early a tick, so `previous` stays if the reply's delay explains its lead. */
async function fetchClockSample(previous) {
  const requestMs = performance.now();
  const { present_tick: tick } = await api.get("/clock", { isUrgent: true });
  if (!tick) return previous;
  const sample = { tick: BigInt(tick), monotonicMs: performance.now() };
  if (!previous) return sample;
  const leadTicks = previous.tick + convertMsToTicks(sample.monotonicMs - previous.monotonicMs) - sample.tick;
  return leadTicks > 0n && leadTicks <= convertMsToTicks(sample.monotonicMs - requestMs) ? previous : sample;
}

export const status = getResource("status", 1000, () => api.get("/status", { isProbe: true }));
export const alarms = getResource("alarms", 2000, () => api.get("/alarms", { isUrgent: true }));
export const settings = getResource("settings", 10_000, fetchSettings);
const clockSample = getResource("clock", 5000, fetchClockSample);

export const getScaledInterval = () => Math.max(2000, settings.value.slot_count * POLL_INTERVAL_PER_SLOT_MS);
export const getScaledResource = (path) => getResource(path, getScaledInterval());
export const getServers = () => getResource("/servers", Math.min(5000, getScaledInterval()));
export const getRecentDumps = () => getScaledResource("/dumps?limit=10");

/**
 * Return the row of a run or dump without its list of losses, or undefined until it is loaded.
 * The loss in a stale row is only a lower bound.
 */
export function findRecord(path, number) {
  const resource = number ? getScaledResource(buildPath(path, { limit: 1, before: number + 1 })) : undefined;
  const record = resource?.value?.[0];
  return record && resource.isStale ? { ...record, is_loss_known: false } : record;
}

/** Return the detector's present tick, or null if it is unknown. This computer's wall clock has no effect on it. */
export function getPresentTick() {
  const sample = clockSample.value;
  return sample && sample.tick + convertMsToTicks(performance.now() - sample.monotonicMs);
}

/** For display only: the browser's time replaces an unknown detector time. */
export const getPresentTimeMs = () => (clockSample.value ? convertTickToTime(getPresentTick()) : Date.now());

/** Load the settings and the clock, and keep polling them. Refresh everything when the run state changes. */
export async function followCluster() {
  effect(() => void [alarms.value, settings.value, clockSample.value]);
  await waitUntil(() => settings.updateTime && clockSample.updateTime);
  const runState = computed(() => {
    const { partitions, open_dumps: openDumps, exclusions } = status.value ?? {};
    return partitions && JSON.stringify([partitions.map((row) => [row.state, row.run_number]), openDumps, exclusions]);
  });
  let previous;
  runState.subscribe((current) => {
    if (previous) refreshResources();
    previous = current;
  });
}
