// Values that are polled for as long as a component or an effect reads them.

import { api, sleep } from "./api.js";
import { signal } from "./view.js";

// It exceeds the duration of a failover between API servers.
const STALE_TOLERANCE_MS = 4000;
// With the status's poll interval, a reply counts as current for 2 s. That is within the 3 s in which a stall must show.
const DELAY_TOLERANCE_MS = 1000;
const DEFAULT_INTERVAL_MS = 3000;

const resourcesByKey = new Map();

class Resource {
  #key;
  #fetchValue;
  #isWatched = false;
  #isPolling = false;
  #staleTimer = null;
  #delayTimer = null;
  #isDelayed = signal(false);
  #requestCount = 0;
  #appliedRequestIndex = 0;
  #state = signal(
    { value: null, error: null, updateTime: null, isOverdue: false },
    { watched: () => this.#startPolling(), unwatched: () => (this.#isWatched = false) },
  );
  intervalMs = DEFAULT_INTERVAL_MS;

  constructor(key, fetchValue) {
    this.#key = key;
    this.#fetchValue = fetchValue;
  }

  /** Null until it is loaded. */
  get value() {
    return this.#state.value.value;
  }

  get error() {
    return this.#state.value.error;
  }

  get updateTime() {
    return this.#state.value.updateTime;
  }

  get isStale() {
    return this.value === null ? this.error !== null : this.#state.value.isOverdue;
  }

  /** True while a request has been without a result for DELAY_TOLERANCE_MS. */
  get isDelayed() {
    return this.#isDelayed.value;
  }

  refreshIfWatched() {
    if (this.#isWatched) this.refresh();
  }

  async refresh() {
    const requestIndex = ++this.#requestCount;
    this.#staleTimer ??= setTimeout(() => this.#updateState({ isOverdue: true }), STALE_TOLERANCE_MS);
    this.#delayTimer ??= setTimeout(() => (this.#isDelayed.value = true), DELAY_TOLERANCE_MS);
    try {
      const value = await this.#fetchValue(this.#state.peek().value);
      if (requestIndex < this.#appliedRequestIndex) return;
      this.#appliedRequestIndex = requestIndex;
      clearTimeout(this.#staleTimer);
      clearTimeout(this.#delayTimer);
      this.#staleTimer = this.#delayTimer = null;
      this.#updateState({ value, error: null, updateTime: Date.now(), isOverdue: false });
      this.#isDelayed.value = false;
    } catch (error) {
      if (requestIndex > this.#appliedRequestIndex) this.#updateState({ error });
    }
  }

  #updateState(fields) {
    this.#state.value = { ...this.#state.peek(), ...fields };
  }

  /** Each timer starts after a response. In a hidden tab, a chain of timers alone would fire only once a minute. */
  async #startPolling() {
    this.#isWatched = true;
    if (this.#isPolling) return this.refresh();
    this.#isPolling = true;
    while (this.#isWatched) {
      await this.refresh();
      const maxIntervalMs = this.#state.peek().error?.isTransient ? DEFAULT_INTERVAL_MS : Infinity;
      await sleep(Math.min(this.intervalMs, maxIntervalMs));
    }
    this.#isPolling = false;
    resourcesByKey.delete(this.#key);
  }
}

/** Return the shared resource for `key`, which is its path unless `fetchValue(previousValue)` is given. */
export function getResource(key, intervalMs = DEFAULT_INTERVAL_MS, fetchValue = () => api.get(key)) {
  if (!resourcesByKey.has(key)) resourcesByKey.set(key, new Resource(key, fetchValue));
  return Object.assign(resourcesByKey.get(key), { intervalMs });
}

export function refreshResources() {
  for (const resource of resourcesByKey.values()) resource.refreshIfWatched();
}
