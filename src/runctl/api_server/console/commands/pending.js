// The commands that are pending, or whose outcome the user has not dismissed.

import { Button } from "../components/basic.js";
import { html, signal } from "../core/view.js";
import { rewordError } from "../core/wording.js";
import { Remedy } from "./remedy.js";
import { ERROR_PHASES, requests } from "./request.js";

const PHASE_LABELS = {
  sending: "Sending…",
  waiting: "Waiting for the cluster to finish…",
  unknown: "The outcome is unknown, and Retry is safe",
  abandoning: "Abandoning…",
  abandoned: "Abandoned",
  refused: "Nothing changed",
  failed: "Failed, and may have changed something",
  done: "Done",
};

// The request that the open dialog shows.
export const dialogRequest = signal(null);

export function RequestOutcome({ request }) {
  const { phase, messages } = request.state.value;
  const details = messages.map((message) => rewordError(message, request.command.fields)).join("; ");
  return html`
    <div class=${["unknown", ...ERROR_PHASES].includes(phase) ? "error" : ""}>
      <${Remedy} text=${details ? `${PHASE_LABELS[phase]}: ${details}` : PHASE_LABELS[phase]} />
    </div>
  `;
}

export function RequestActions({ request }) {
  const { phase } = request.state.value;
  const canAbandon = ["sending", "waiting", "unknown"].includes(phase);
  return html`
    <${Button} data-command isDisabled=${!canAbandon} onClick=${() => request.abandon()}>Abandon<//>
    <${Button} data-command isDisabled=${phase !== "unknown"} onClick=${() => request.send({ isRetry: true })}>Retry<//>
  `;
}

function RequestEntry({ request }) {
  return html`
    <article class="panel">
      <h3>${request.command.title}</h3>
      <${RequestOutcome} request=${request} />
      <div class="row trailing">
        ${request.isPending && html`<${RequestActions} request=${request} />`}
        <${Button} data-command isDisabled=${request.isPending} onClick=${() => request.dismiss()}>Dismiss<//>
      </div>
    </article>
  `;
}

export function PendingRequests() {
  const listed = requests.value.filter((request) => request !== dialogRequest.value);
  return html`
    <aside id="pending" aria-label="Pending commands" aria-live="polite">
      ${listed.map((request) => html`<${RequestEntry} key=${request} request=${request} />`)}
    </aside>
  `;
}
