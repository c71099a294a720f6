// A polled value that knows its own age.

import { formatDuration } from "./format.js";

// Beyond the polling interval. It exceeds the duration of a failover between API servers.
const STALE_TOLERANCE_MS = 4000;

export class Resource {
  #fetchValue;
  #onChange;
  #requestTime = -Infinity;
  #updateTime = null;
  #isFetching = false;
  #errorMessage = "";
  value = null;

  constructor(fetchValue, intervalMs, onChange) {
    this.#fetchValue = fetchValue;
    this.#onChange = onChange;
    this.intervalMs = intervalMs;
  }

  /** The time since the last response, or since the first request if there has been no response. */
  get ageMs() {
    return this.#updateTime === null ? 0 : performance.now() - this.#updateTime;
  }

  get isStale() {
    return this.ageMs > this.intervalMs + STALE_TOLERANCE_MS || (this.value === null && this.#errorMessage !== "");
  }

  describeStaleness() {
    const prefix = this.value === null ? "Not loaded" : `Stale for ${formatDuration(this.ageMs / 1000)}`;
    return `${prefix}: ${this.#errorMessage || "waiting for a response"}`;
  }

  /** Make the next call of `refreshIfDue` fetch the value. */
  requestRefresh() {
    this.#requestTime = -Infinity;
  }

  async refreshIfDue() {
    if (this.#isFetching || performance.now() - this.#requestTime < this.intervalMs) return;
    this.#isFetching = true;
    this.#requestTime = performance.now();
    this.#updateTime ??= this.#requestTime;
    try {
      this.value = await this.#fetchValue(this.value);
      this.#updateTime = performance.now();
      this.#errorMessage = "";
    } catch (error) {
      this.#errorMessage = error.message;
    }
    this.#isFetching = false;
    this.#onChange();
  }
}
