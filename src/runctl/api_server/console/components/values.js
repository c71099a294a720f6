// Labels and renderings of the API's fields. They follow from a field's name, so a new field needs no code.

import {
  MISSING_VALUE,
  capitalizeText,
  convertTickToTime,
  formatBytes,
  formatDateTime,
  formatDuration,
  formatIdentifier,
  formatNumber,
  formatRate,
  formatSlotTime,
  formatSlots,
} from "../core/format.js";
import { buildDetailsAddress } from "../core/router.js";
import { html, useState } from "../core/view.js";
import { Badge, UserText } from "./basic.js";

const LABELS = { pid: "PID", id: "ID", sha256: "SHA-256", time: "Time (UTC)", tick: "Time (UTC)" };

class InexactCount {
  constructor(count, prefix) {
    this.count = count;
    this.prefix = prefix;
  }
}

export const renderLink = (page, name, text = name) => html`<a href=${buildDetailsAddress(page, name)}>${text}</a>`;
export const formatTick = (tick) => formatDateTime(convertTickToTime(tick));

// Tick 0 means that there is none yet.
const renderTick = (tick) => (Number(tick) ? html`<span title="Tick ${tick}">${formatTick(tick)}</span>` : MISSING_VALUE);

// The first pattern that matches a field's name applies.
const RENDERERS = [
  [/(^|_)servers?$/, (name) => renderLink("servers", name)],
  [/^process$/, (name) => renderLink("processes", name)],
  [/^(slot|owned_slots)$/, (slot) => renderLink("slots", slot)],
  [/^run_numbers?$/, (number) => renderLink("runs", number)],
  [/^dump_numbers?$/, (number) => renderLink("dumps", number)],
  [/^(config_)?generation$/, (number) => renderLink("cluster", number)],
  [/^(state|health|severity)$/, (state) => html`<${Badge} text=${state} />`],
  [/(^|_)tick$/, renderTick],
  [/lost_ticks$/, (count) => html`<span class=${Number(count) ? "error" : ""}>${formatSlotTime(count)}</span>`],
  [/_ticks$/, formatSlotTime],
  [/(^|_)time$|_until$/, formatDateTime],
  [/bytes_per_s$/, formatRate],
  [/_bytes$/, formatBytes],
  [/_slot_s$/, (seconds) => `${seconds.toLocaleString("en", { maximumSignificantDigits: 4 })} slot-s`],
  [/_s$/, (seconds) => (seconds < 60 ? `${Number(seconds.toPrecision(3))} s` : formatDuration(seconds))],
  [/_fraction$|^(progress|goal)$/, (fraction) => `${Math.floor(100_000 * fraction) / 1000}%`],
];

export function formatLabel(name) {
  const withoutUnit = name.replace(/bytes_per_s$/, "rate").replace(/^is_|_(bytes|slot_s|s|ticks?)$/g, "");
  return LABELS[name] ?? capitalizeText(formatIdentifier(withoutUnit));
}

function joinParts(parts) {
  return parts.length ? parts.map((part, index) => [index > 0 && ", ", part]) : MISSING_VALUE;
}

/** Values are JSON, as in the record, so that nesting is kept and the text "10" differs from the number. */
function renderParameters(parameters) {
  const renderEntry = ([key, value]) => html`<p class="user-text"><bdi>${key}</bdi>: ${JSON.stringify(value)}</p>`;
  return Object.keys(parameters).length ? Object.entries(parameters).map(renderEntry) : MISSING_VALUE;
}

/** Return `record`, a run or dump, with each count of lost ticks marked if it is a lower bound or an estimate. */
export function markUnconfirmedLosses({ is_loss_known: isKnown = true, is_loss_estimated: isEstimated, ...record }) {
  if (isKnown && !isEstimated) return record;
  const prefix = `${isKnown ? "" : "at least "}${isEstimated ? "about " : ""}`;
  const names = Object.keys(record).filter((name) => name.endsWith("lost_ticks"));
  return { ...record, ...Object.fromEntries(names.map((name) => [name, new InexactCount(record[name], prefix)])) };
}

export const LOST_COLUMN = {
  name: "lost_ticks",
  render: (record) => renderValue("lost_ticks", markUnconfirmedLosses(record).lost_ticks),
};

export function renderValue(name, value) {
  if (value instanceof InexactCount) {
    return Number(value.count) ? [value.prefix, renderValue(name, value.count)] : html`<${Badge} text="unknown" />`;
  }
  if ((value ?? "") === "") return MISSING_VALUE;
  if (/^parameter(s|_overrides)$/.test(name)) return renderParameters(value);
  if (typeof value === "boolean") return value ? "yes" : "no";
  const [, render] = RENDERERS.find(([pattern]) => pattern.test(name)) ?? [];
  if (Array.isArray(value)) {
    if (!render && name.endsWith("slots")) return formatSlots(value) || MISSING_VALUE;
    return joinParts(value.map((element) => renderValue(name, element)));
  }
  if (typeof value === "object") {
    const renderEntry = ([key, element]) => html`<p>${formatIdentifier(key)}: ${renderValue(name, element)}</p>`;
    return Object.keys(value).length ? Object.entries(value).map(renderEntry) : MISSING_VALUE;
  }
  if (!render && typeof value === "number" && !Number.isInteger(value)) return formatNumber(value);
  return render ? render(value) : html`<${UserText}>${value}<//>`;
}

/** `values` maps the names of fields to their values. */
export function FieldList({ values }) {
  const renderField = ([name, value]) =>
    html`<div key=${name}>
      <dt>${formatLabel(name)}</dt>
      <dd>${renderValue(name, value)}</dd>
    </div>`;
  return html`<dl>${Object.entries(values).map(renderField)}</dl>`;
}

/** A `text` that abbreviates lists, and that expands to the whole lists in `values`. */
export function ExpandableText({ text, values }) {
  const [isOpen, setIsOpen] = useState(false);
  return html`
    <details onToggle=${(event) => setIsOpen(event.target.open)}>
      <summary>${text}</summary>
      ${isOpen && html`<${FieldList} values=${values} />`}
    </details>
  `;
}
