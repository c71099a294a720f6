// Elements that several panels share.

import { createElement } from "./dom.js";
import { formatDateTime, formatIdentifier, formatSlotTime } from "./format.js";

export const HEALTH_SEVERITIES = { healthy: "ok", at_risk: "warning", degraded: "critical" };

export const createBadge = (text, severity = "neutral") =>
  createElement("span", { class: `badge ${severity}` }, formatIdentifier(text));

export const createPlaceholder = (text) => createElement("p", { class: "muted" }, text);

export const createButton = (label, onclick, attributes = {}) =>
  createElement("button", { type: "button", "data-key": label, onclick, ...attributes }, label);

export const createRow = (...children) => createElement("div", { class: "row" }, children);

export const createTrailingGroup = (...children) => createElement("div", { class: "row trailing" }, children);

export const createLossText = (tickCount) =>
  createElement("span", { class: Number(tickCount) > 0 && "error" }, formatSlotTime(tickCount));

/** Show the backquoted commands of a remedy as code. */
export const formatRemedy = (text) =>
  text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

/** Return a panel's heading, with a warning if one of the `resources` that the panel shows is stale. */
export function createHeading(title, resources, ...trailing) {
  const staleResource = resources.find((resource) => resource.isStale);
  return createElement(
    "header",
    { class: staleResource && "stale" },
    createRow(createElement("h2", {}, title), createTrailingGroup(trailing)),
    staleResource && createElement("p", { class: "stale-warning" }, staleResource.describeStaleness()),
  );
}

/** `fields` maps each label to its value. */
export function createFieldList(fields) {
  const createField = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  return createElement("dl", {}, Object.entries(fields).map(createField));
}

/** `columns` maps each heading to a function of a row. `rows` is null until it is loaded. */
export function createTable(rows, columns, emptyText) {
  if (!rows?.length) return createPlaceholder(rows ? emptyText : "Loading…");
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const createCells = (row) => Object.values(columns).map((getValue) => createElement("td", {}, getValue(row)));
  const head = createElement("thead", {}, createElement("tr", {}, headings));
  const body = createElement("tbody", {}, rows.map((row) => createElement("tr", {}, createCells(row))));
  return createElement("div", { class: "scrollable" }, createElement("table", {}, head, body));
}

/** The bdi element keeps directional control characters in `text` from reordering its neighbours. */
export const createUserText = (text) => createElement("bdi", { class: "user-text" }, text);

export function createEventTable(events) {
  const columns = {
    "Time (UTC)": (event) => formatDateTime(event.time),
    Actor: (event) => event.actor,
    Event: (event) => createUserText(event.message),
  };
  return createTable(events?.toReversed(), columns, "No events.");
}
