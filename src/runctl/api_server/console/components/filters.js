// The filters of a paged list. A filter has the `name` of its query parameter, a `label`, an optional `parse` function,
// and either `options` or attributes of its input. Its text is kept in the address.

import { getParameter, setParameters } from "../core/router.js";
import { html } from "../core/view.js";

/** Return the query parameters of those `filters` that are set. */
export function readFilters(filters) {
  const active = filters.filter(({ name }) => getParameter(name));
  return Object.fromEntries(active.map(({ name, parse = String }) => [name, parse(getParameter(name))]));
}

function renderFilter({ name, label, parse, options, ...attributes }) {
  const setValue = ({ target }) => setParameters({ [name]: target.value.trim(), pages: "" });
  return html`
    <label>
      ${label}
      <${options ? "select" : "input"} ...${attributes} value=${getParameter(name)} onInput=${setValue}>
        ${options && ["", ...options].map((option) => html`<option value=${option}>${option || "any"}</option>`)}
      <//>
    </label>
  `;
}

export const Filters = ({ filters }) => html`<div class="row">${filters.map(renderFilter)}</div>`;
