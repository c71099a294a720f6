// A table of rows. A column is the name of a field, or an object with a `name` and optionally a `label`, a relative
// `width`, and a `render(row)` function.

import { formatCount } from "../core/format.js";
import { html } from "../core/view.js";
import { Button, Loading, Placeholder } from "./basic.js";
import { useStableRows } from "./stable-rows.js";
import { formatLabel, renderValue } from "./values.js";

export function normalizeColumn(column) {
  const { name } = (column = typeof column === "string" ? { name: column } : column);
  const width = /(^|_)(time|tick)$/.test(name) ? 1.7 : 1;
  return { label: formatLabel(name), width, render: (row) => renderValue(name, row[name]), ...column };
}

/** A `sort` of "name" is ascending, and "-name" is descending. */
function ColumnHeader({ column, share, sort, onSort }) {
  const { name, label } = column;
  const direction = { [name]: "ascending", [`-${name}`]: "descending" }[sort];
  const toggleSort = () => onSort(direction === "descending" ? name : `-${name}`);
  return html`
    <th scope="col" aria-sort=${direction} style=${{ width: `${100 * share}%` }}>
      ${onSort && name !== "actions" ? html`<${Button} onClick=${toggleSort}>${label}<//>` : label}
    </th>
  `;
}

/** `rows` is null until it is loaded. `view` identifies the search, order and page. */
export function Table({ rows, columns, getKey, view, emptyText, sort, onSort }) {
  const { entries, withheld, attributes } = useStableRows(rows ?? [], getKey, view);
  if (!entries.length) return rows ? html`<${Placeholder}>${emptyText}<//>` : html`<${Loading} />`;
  const normalized = columns.map(normalizeColumn);
  const totalWidth = normalized.reduce((sum, column) => sum + column.width, 0);
  const renderHeader = (column) =>
    html`<${ColumnHeader} column=${column} share=${column.width / totalWidth} sort=${sort} onSort=${onSort} />`;
  const renderRow = ({ key, row, isRemoved }) => html`
    <tr key=${key} class=${isRemoved ? "removed" : ""}>
      ${normalized.map((column) => html`<td data-label=${column.label}>${column.render(row)}</td>`)}
    </tr>
  `;
  return html`
    <div class="table">
      <table>
        <thead>
          <tr>
            ${normalized.map(renderHeader)}
          </tr>
        </thead>
        <tbody ...${attributes}>
          ${entries.map(renderRow)}
        </tbody>
      </table>
      ${
        withheld.length > 0 &&
        html`<span class="badge notice withheld"
          >${formatCount(withheld.length, "new row")} once you leave the list</span
        >`
      }
    </div>
  `;
}
