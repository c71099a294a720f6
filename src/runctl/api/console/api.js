// Requests to the API, with failover between its servers.

const DEFAULT_TIMEOUT_MS = 15_000;
// Longer than an election, for which a status request may wait.
const PROBE_TIMEOUT_MS = 2500;
const PARTIAL_HEADER = "Runctl-Partial";
const LOOPBACK_HOSTS = ["127.0.0.1", "localhost"];

class ApiError extends Error {
  /** `kind` is the API's error kind, such as "refused" or "outcome_unknown". */
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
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

export class ApiClient {
  #token;
  #onUnauthenticated;
  endpoints = [];
  activeOrigin = location.origin;

  constructor(token, onUnauthenticated) {
    this.#token = token;
    this.#onUnauthenticated = onUnauthenticated;
    this.setEndpoints([]);
  }

  setEndpoints(configuredEndpoints) {
    const existing = new Map(this.endpoints.map((endpoint) => [endpoint.origin, endpoint]));
    this.endpoints = listOrigins(configuredEndpoints).map(
      (origin) => existing.get(origin) ?? { origin, isReachable: true, abortController: new AbortController() },
    );
  }

  /** With `isProbe` the timeout is short, and its expiry also moves the server's other requests to the next server. */
  get(path, { isProbe = false } = {}) {
    return this.#sendWithFailover(path, { method: "GET" }, isProbe);
  }

  /** `body` must hold a request ID, because it is resent to the next server after an unknown outcome. */
  post(path, body) {
    return this.#sendWithFailover(path, { method: "POST", body: JSON.stringify(body) }, false);
  }

  /** Update `isReachable` of the standby servers, so that an untrusted certificate is noticed before a failover. */
  async probeStandbyEndpoints() {
    const standbys = this.endpoints.filter((endpoint) => endpoint.origin !== this.activeOrigin);
    await Promise.allSettled(standbys.map((endpoint) => this.#sendRequest(endpoint, "/identity", {}, true)));
  }

  async #sendWithFailover(path, options, isProbe) {
    const firstIndex = Math.max(0, this.endpoints.findIndex((endpoint) => endpoint.origin === this.activeOrigin));
    let message = "no API server responds";
    let mayHaveApplied = false;
    let partialReply = null;
    for (const endpoint of [...this.endpoints.slice(firstIndex), ...this.endpoints.slice(0, firstIndex)]) {
      const reply = await this.#sendRequest(endpoint, path, options, isProbe).catch(() => null);
      if (!reply || reply.response.status >= 500) {
        mayHaveApplied ||= options.method === "POST" && reply?.body.error !== "unavailable";
        message = reply?.body.message ?? message;
      } else if (!reply.response.ok) {
        if (reply.response.status === 401) this.#onUnauthenticated(reply.body.message);
        throw new ApiError(reply.body.error, reply.body.message);
      } else if (reply.response.headers.has(PARTIAL_HEADER)) {
        partialReply ??= reply;
      } else {
        return this.#acceptReply(reply);
      }
    }
    if (partialReply) return this.#acceptReply(partialReply);
    throw new ApiError(mayHaveApplied ? "outcome_unknown" : "unavailable", message);
  }

  #acceptReply({ origin, body }) {
    this.activeOrigin = origin;
    return body;
  }

  async #sendRequest(endpoint, path, options, isProbe) {
    const timeoutSignal = AbortSignal.timeout(isProbe ? PROBE_TIMEOUT_MS : DEFAULT_TIMEOUT_MS);
    try {
      const response = await fetch(`${endpoint.origin}/api/v1${path}`, {
        ...options,
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        signal: AbortSignal.any([timeoutSignal, endpoint.abortController.signal]),
        cache: "no-store",
      });
      endpoint.isReachable = true;
      return { origin: endpoint.origin, response, body: await response.json() };
    } catch (error) {
      if (isProbe) {
        // A server that has lost power does not close its connections.
        endpoint.isReachable = false;
        endpoint.abortController.abort();
        endpoint.abortController = new AbortController();
      }
      throw error;
    }
  }
}
