// Small elements that every view uses.

import { formatIdentifier, formatTime } from "../core/format.js";
import { html } from "../core/view.js";
import { rewordError } from "../core/wording.js";

const STATES_BY_SEVERITY = {
  ok: ["healthy", "complete"],
  neutral: ["ready", "running", "capturing", "stopped", "initial", "configured", "voter", "finished", "cleared"],
  notice: ["notice", "draining", "drained", "off", "configuring", "stopping", "starting"],
  critical: [
    "critical",
    "degraded",
    "incomplete",
    "unreadable",
    "down",
    "failed",
    "full",
    "lost",
    "unowned",
    "no_capacity",
  ],
};

const getSeverity = (state) =>
  Object.keys(STATES_BY_SEVERITY).find((severity) => STATES_BY_SEVERITY[severity].includes(state)) ?? "warning";

export const Badge = ({ text, severity = getSeverity(text) }) =>
  html`<span class="badge ${severity}">${formatIdentifier(text)}</span>`;

/** Unlike a `disabled` button, one with `isDisabled` keeps the keyboard focus. */
export const Button = ({ isDisabled, onClick, ...attributes }) =>
  html`<button
    type="button"
    aria-disabled=${Boolean(isDisabled)}
    onClick=${!isDisabled && onClick}
    ...${attributes}
  />`;

/** It is hidden in a panel that has failed to load. */
export const Loading = () => html`<p class="muted loading">Loading…</p>`;

export const Placeholder = ({ children }) => html`<p class="muted">${children}</p>`;

/** The bdi element keeps directional control characters in the text from reordering its neighbours. */
export const UserText = ({ children }) => html`<bdi class="user-text">${children}</bdi>`;

function describeStaleness({ value, error, updateTime }) {
  const prefix = value === null ? "Not loaded" : `Stale since ${formatTime(updateTime)}`;
  const cause = error ? rewordError(error.message).replace(/; [^;]*`runctl [^;]*/g, "") : "waiting for a response";
  return `${prefix}: ${cause}`;
}

/** A section with a heading. If one of its `resources` is stale, it says so and greys its content. */
export function Panel({ title, resources = [], actions, children, ...attributes }) {
  const staleResource = resources.find((resource) => resource.isStale);
  return html`
    <section class="panel" aria-label=${title} ...${attributes}>
      <header class="row">
        <h2>${title}</h2>
        <div class="row trailing">${actions}</div>
      </header>
      ${staleResource && html`<p class="stale-warning">${describeStaleness(staleResource)}</p>`}
      <div class=${staleResource ? "content stale" : "content"}>${children}</div>
    </section>
  `;
}
