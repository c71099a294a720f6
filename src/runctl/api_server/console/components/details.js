// Every field that the API returns for one run, dump, slot, server or process.

import { html } from "../core/view.js";
import { Loading, Panel } from "./basic.js";
import { LoadedList } from "./lists.js";
import { FieldList, formatLabel } from "./values.js";

const isTable = ([, value]) => Array.isArray(value) && typeof value[0] === "object";

/** `adaptFields` may replace or drop fields. A field that is a list of objects gets its own panel. */
export function Details({ title, resource, actions, adaptFields = (fields) => fields, children }) {
  const fields = resource.value ? Object.entries(adaptFields(resource.value)) : [];
  const renderTable = ([name, rows]) => html`
    <${LoadedList}
      key=${name}
      title=${formatLabel(name)}
      prefix="${name}-"
      rows=${rows.map((row, index) => ({ ...row, index }))}
      columns=${Object.keys(rows[0])}
      getKey=${(row) => row.index}
      pageSize=${10}
    />
  `;
  return html`
    <${Panel} id="details" title=${title} resources=${[resource]} actions=${actions}>
      ${!resource.value && html`<${Loading} />`}
      <${FieldList} values=${Object.fromEntries(fields.filter((field) => !isTable(field)))} />
      ${children}
    <//>
    ${fields.filter(isTable).map(renderTable)}
  `;
}
