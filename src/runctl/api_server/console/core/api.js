// Requests to the API, with failover between its servers.

const DEFAULT_TIMEOUT_MS = 15_000;
// A configure or a verification can take minutes. Probes detect a failed server meanwhile.
export const LONG_OPERATION_TIMEOUT_MS = 86_400_000;
// Longer than an election, for which a status request may wait.
const PROBE_TIMEOUT_MS = 2500;
// How long a probe that has a partial reply waits for a complete one.
const COMPLETE_REPLY_TIMEOUT_MS = 1000;
// A browser opens six connections to a server. The rest stay free for the status, the alarms and commands.
const MAX_CONCURRENT_READS = 3;
const PARTIAL_HEADER = "Runctl-Partial";
const LOOPBACK_HOSTS = ["127.0.0.1", "localhost"];

class ApiError extends Error {
  /** `kind` is the API's error kind, such as "refused" or "outcome_unknown". */
  constructor(kind, message) {
    super(message);
    this.kind = kind;
    this.isTransient = ["unavailable", "outcome_unknown"].includes(kind);
  }
}

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Return `path` with those of `parameters` that have a value. */
export function buildPath(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => (value ?? "") !== ""));
  return query.size ? `${path}?${query}` : path;
}

/**
 * Return the origins of the API servers. Behind forwarded ports, `configuredEndpoints` are unreachable, and the
 * `ports` query parameter replaces them. A link cannot name a host, so it cannot send the token to another machine.
 */
function listOrigins(configuredEndpoints) {
  let origins = configuredEndpoints.map((endpoint) => new URL(endpoint).origin);
  if (LOOPBACK_HOSTS.includes(location.hostname) && !origins.includes(location.origin)) {
    const ports = new URLSearchParams(location.search).get("ports")?.split(",") ?? [];
    origins = ports.filter((port) => /^[0-9]{1,5}$/.test(port)).map((port) => `https://${location.hostname}:${port}`);
  }
  return [...new Set([location.origin, ...origins])];
}

const mayHaveApplied = (reply) => reply?.body.error !== "unavailable";

/** `replies` has null for a server that did not respond. The first reply is from the best-connected server. */
function buildFailure(replies, isCommand) {
  const message = replies.find(Boolean)?.body.message ?? "no API server responds";
  return new ApiError(isCommand && replies.some(mayHaveApplied) ? "outcome_unknown" : "unavailable", message);
}

/** An integer that a double would round, such as a run's seed, becomes a value that `JSON.stringify` writes exactly. */
function parseJson(text) {
  if (!/"parameter(s|_overrides)":\{"/.test(text)) return JSON.parse(text);
  const isRounded = (value) => Number.isInteger(value) && !Number.isSafeInteger(value);
  return JSON.parse(text, (_, value, context) => (context && isRounded(value) ? JSON.rawJSON(context.source) : value));
}

class Endpoint {
  #abortController = new AbortController();
  #reads = new Set();
  isReachable = true;

  constructor(origin) {
    this.origin = origin;
  }

  /** Return the reply, or null if there is none. */
  async sendRequest(path, token, { body, signal, isProbe, isUrgent, timeoutMs = DEFAULT_TIMEOUT_MS }) {
    const signals = [this.#abortController.signal, signal].filter(Boolean);
    const isQueued = !(body || isProbe || isUrgent);
    while (isQueued && this.#reads.size >= MAX_CONCURRENT_READS) await Promise.race(this.#reads);
    const request = this.#fetchReply(path, {
      method: body ? "POST" : "GET",
      body,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      signal: AbortSignal.any([...signals, AbortSignal.timeout(isProbe ? PROBE_TIMEOUT_MS : timeoutMs)]),
      cache: "no-store",
    }).catch(() => null);
    if (isQueued) this.#reads.add(request);
    const reply = await request;
    this.#reads.delete(request);
    if (isProbe) this.isReachable = reply !== null;
    if (isProbe && !reply) {
      // A server that has lost power does not close its connections.
      this.#abortController.abort();
      this.#abortController = new AbortController();
    }
    return reply;
  }

  async #fetchReply(path, options) {
    const response = await fetch(`${this.origin}/api/v1${path}`, options);
    const isPartial = response.headers.has(PARTIAL_HEADER);
    const isBinary = response.headers.get("Content-Type") === "application/octet-stream";
    const body = await (isBinary ? response.arrayBuffer() : response.text().then(parseJson));
    return { origin: this.origin, status: response.status, isPartial, body };
  }
}

class ApiClient {
  token = "";
  onUnauthenticated = () => {};
  endpoints = [];
  activeOrigin = location.origin;

  setEndpoints(configuredEndpoints) {
    const existing = new Map(this.endpoints.map((endpoint) => [endpoint.origin, endpoint]));
    this.endpoints = listOrigins(configuredEndpoints).map((origin) => existing.get(origin) ?? new Endpoint(origin));
  }

  /**
   * An `isUrgent` request does not wait for other reads. An `isProbe` request also has a short timeout, whose expiry
   * moves the server's other requests to the next server, and it selects the server that later requests try first.
   */
  get(path, options = {}) {
    return this.#sendWithFailover(path, options);
  }

  /** The command must be idempotent, because it is resent to the next server after an unknown outcome. */
  post(path, body, signal) {
    return this.#sendWithFailover(path, { body, signal, timeoutMs: LONG_OPERATION_TIMEOUT_MS });
  }

  /** Post to every server at once. Return the first result that satisfies `isFinal`, or else all results. */
  async broadcast(path, body, signal, isFinal) {
    const requests = this.#listEndpoints().map((endpoint) => endpoint.sendRequest(path, this.token, { body, signal }));
    const replies = await new Promise((resolve) => {
      for (const request of requests) {
        request.then((reply) => reply?.status === 200 && isFinal(reply.body) && resolve([reply]));
      }
      Promise.all(requests).then(resolve);
    });
    const results = replies.filter((reply) => reply?.status === 200).map((reply) => reply.body);
    if (results.length) return results;
    const rejection = replies.find((reply) => reply?.status < 500);
    throw rejection ? this.#buildRejection(rejection) : buildFailure(replies, true);
  }

  /** Update `isReachable` of the standby servers, so that an untrusted certificate is noticed before a failover. */
  probeStandbyEndpoints() {
    for (const endpoint of this.#listEndpoints().slice(1)) {
      endpoint.sendRequest("/identity", this.token, { isProbe: true });
    }
  }

  #listEndpoints() {
    const getRank = (endpoint) => (endpoint.origin === this.activeOrigin ? 0 : endpoint.isReachable ? 1 : 2);
    return this.endpoints.toSorted((left, right) => getRank(left) - getRank(right));
  }

  async #sendWithFailover(path, options) {
    const replies = [];
    let accepted = null;
    for (const endpoint of this.#listEndpoints()) {
      const reply = await endpoint.sendRequest(path, this.token, options);
      replies.push(reply);
      if (!reply || (reply.status >= 500 && reply.body.error !== "failed")) continue;
      if (reply.status !== 200) {
        const rejection = this.#buildRejection(reply);
        // A server that refuses the token does not look up the request ID.
        const isUnknown = reply.status === 401 && options.body && replies.slice(0, -1).some(mayHaveApplied);
        throw isUnknown ? new ApiError("outcome_unknown", rejection.message) : rejection;
      }
      if (!accepted || !reply.isPartial) accepted = reply;
      if (reply.isPartial && options.isProbe) accepted = await this.#preferCompleteReply(path, options, reply);
      if (!reply.isPartial || options.isProbe) break;
    }
    if (!accepted) throw buildFailure(replies, Boolean(options.body));
    if (options.isProbe) this.activeOrigin = accepted.origin;
    return accepted.body;
  }

  /** In an outage, each server first waits for its own timeout. Asked in turn, they would make the page stale. */
  #preferCompleteReply(path, options, partialReply) {
    const others = this.endpoints.filter(({ origin }) => origin !== partialReply.origin);
    const requests = others.map((endpoint) => endpoint.sendRequest(path, this.token, options));
    return new Promise((resolve) => {
      for (const request of requests) request.then((reply) => reply?.status === 200 && !reply.isPartial && resolve(reply));
      Promise.race([Promise.all(requests), sleep(COMPLETE_REPLY_TIMEOUT_MS)]).then(() => resolve(partialReply));
    });
  }

  #buildRejection({ status, body }) {
    if (status === 401) this.onUnauthenticated(body.message);
    return new ApiError(body.error, body.message);
  }
}

export const api = new ApiClient();
