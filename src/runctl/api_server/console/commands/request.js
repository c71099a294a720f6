// The life of one command, from its first attempt until the user has seen its outcome.

import { api } from "../core/api.js";
import { status } from "../core/cluster.js";
import { getResource, refreshResources } from "../core/resource.js";
import { loadSessionValue, saveSessionValue } from "../core/session.js";
import { effect, signal } from "../core/view.js";

const SUCCESS_DISPLAY_MS = 6000;
const WAIT_NOTICE_DELAY_MS = 3000;

// After these errors, the command may have changed something, and no further attempt will.
const FINAL_ERROR_KINDS = ["failed", "request_expired"];

export const ERROR_PHASES = ["refused", "failed"];

export const requests = signal([]);

/**
 * `phase` is sending, waiting, unknown, abandoning, abandoned, refused, failed or done. A failed command may have changed
 * something. Every attempt has the same request ID, so the command applies at most once.
 */
class CommandRequest {
  #abortController = null;
  state = signal({ phase: "unknown", messages: ["the page was reloaded"] });

  /** `message` has the `requestId`, and the `path` and `body` to post. */
  constructor(command, message) {
    this.command = command;
    this.message = message;
    requests.value = [...requests.value, this];
    if (message.precondition) abandonWhenObsolete(this);
  }

  get isPending() {
    return ["sending", "waiting", "unknown", "abandoning"].includes(this.state.value.phase);
  }

  async send({ isRetry = false } = {}) {
    const { sendMessage = postWithFailover, describeResult, onSuccess } = this.command;
    const { signal: abortSignal } = (this.#abortController = new AbortController());
    this.#setPhase("sending");
    const sendingState = this.state.peek();
    setTimeout(() => {
      if (this.state.peek() === sendingState) this.#setPhase("waiting");
    }, WAIT_NOTICE_DELAY_MS);
    try {
      const result = await sendMessage(this.message, abortSignal);
      if (abortSignal.aborted) return;
      if (result.is_finished === false && !this.message.path.endsWith("wait=false")) {
        this.#setPhase("unknown", `it is recorded for run ${result.number}, but has not been seen to finish`);
        return;
      }
      const warnings = [...(result.is_finished ? result.process_failures : []), ...(result.warnings ?? [])];
      onSuccess?.();
      this.#setPhase("done", ...warnings, ...(describeResult ? [describeResult(result)] : []));
      if (!warnings.length) setTimeout(() => this.dismiss(), describeResult ? SUCCESS_DISPLAY_MS : 0);
    } catch (error) {
      if (abortSignal.aborted) return;
      const isInconclusive = error.isTransient || error.kind === "unauthenticated";
      const isUnknown = isRetry ? isInconclusive : error.kind === "outcome_unknown";
      const errorPhase = FINAL_ERROR_KINDS.includes(error.kind) ? "failed" : "refused";
      this.#setPhase(isUnknown ? "unknown" : errorPhase, error.message);
    }
    refreshResources();
  }

  /** Stop sending, and have the cluster refuse any attempt that is still on its way. */
  async abandon(cause = "") {
    this.#abortController?.abort();
    if (this.command.isIrrevocable) {
      this.#setPhase("abandoned", "it is no longer sent, but an earlier attempt may have arrived");
      return;
    }
    this.#setPhase("abandoning");
    try {
      const result = await api.post("/requests/abandon", JSON.stringify({ request_id: this.message.requestId }));
      if (result.is_abandoned) this.#setPhase("abandoned", `it will not be applied${cause && `, because ${cause}`}`);
      else await this.send({ isRetry: true });
    } catch (error) {
      if (FINAL_ERROR_KINDS.includes(error.kind)) this.#setPhase("failed", error.message);
      else this.#setPhase("unknown", `it could not be abandoned: ${error.message}`);
    }
  }

  dismiss() {
    requests.value = requests.value.filter((request) => request !== this);
  }

  #setPhase(phase, ...messages) {
    this.state.value = { phase, messages };
  }
}

const postWithFailover = ({ path, body }, abortSignal) => api.post(path, body, abortSignal);

/** Withdraw a pending start once its partition has had another run. If that run is its own, it gets its result. */
function abandonWhenObsolete(request) {
  const { partition: name, last_run_number: expectedNumber } = request.message.precondition;
  effect(function () {
    const lastNumber = getResource("/partitions", 2000).value?.find((row) => row.name === name)?.last_run_number;
    const isObsolete = request.isPending && lastNumber > expectedNumber;
    if (isObsolete || !request.isPending) this.dispose();
    if (isObsolete) queueMicrotask(() => request.abandon(`run ${lastNumber} has started`));
  });
}

/** Send `command` with the `values` of its fields. See button.js for the properties of a command. */
export function startRequest(command, values = {}) {
  // With the position, a repeat is not applied again after etcd has lost the result. An alert has its own ID for that.
  const position = command.isIrrevocable ? null : status.value?.history_position;
  const requestId = crypto.randomUUID() + (position ? `@${position}` : "");
  const message = command.buildMessage?.(values, requestId) ?? {
    path: command.path,
    body: JSON.stringify({ ...command.body, ...values, request_id: requestId }),
  };
  const request = new CommandRequest(command, { requestId, ...message });
  request.send();
  return request;
}

// Pending commands survive a reload, so that they can still be repeated or abandoned.
for (const { title, message } of loadSessionValue("pending") ?? []) new CommandRequest({ title }, message);
effect(() => {
  const pending = requests.value.filter((request) => request.isPending && !request.command.isIrrevocable);
  const records = pending.map(({ command, message }) => ({ title: command.title, message }));
  saveSessionValue("pending", records.length ? records : null);
});
