// Panels with a table that can be searched and paged. Their state is in the address, in parameters that start with
// `prefix`, so that one page can have several.

import { buildPath } from "../core/api.js";
import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { getResource } from "../core/resource.js";
import { getParameter, setParameters } from "../core/router.js";
import { html, useLayoutEffect, useMemo, useRef, useState } from "../core/view.js";
import { Button, Panel } from "./basic.js";
import { Table, normalizeColumn } from "./table.js";

const PAGE_SIZE = 50;
const SEARCH_DELAY_MS = 200;

const collator = new Intl.Collator("en", { numeric: true });

export function SearchInput({ title, value, onSearch }) {
  const [text, setText] = useState(value);
  const timer = useRef();
  useLayoutEffect(() => setText(value), [value]);
  useLayoutEffect(() => () => clearTimeout(timer.current), []);

  function handleInput({ target }) {
    setText(target.value);
    clearTimeout(timer.current);
    timer.current = setTimeout(() => onSearch(target.value), SEARCH_DELAY_MS);
  }

  const attributes = { type: "search", placeholder: "Search", maxlength: 200, "aria-label": `Search in ${title}` };
  return html`<input ...${attributes} value=${text} onInput=${handleInput} />`;
}

/** Return the text that `node`, which a column has rendered, puts on the screen. */
function extractText(node) {
  if (Array.isArray(node)) return node.map(extractText).join("");
  if (node?.props) return extractText([node.props.text, node.props.children]);
  return ["string", "number"].includes(typeof node) ? String(node) : "";
}

/** A word must occur in one of `columns`, as it is shown or as the API has it. "rack:r1" must equal that field. */
function matchesWord(row, columns, word) {
  const [name, expected] = word.split(":");
  if (expected && name in row) return [row[name]].flat().some((value) => String(value).toLowerCase() === expected);
  const getText = (column) => `${extractText(row[column.name])} ${extractText(column.render(row))}`;
  return columns.some((column) => getText(column).toLowerCase().includes(word));
}

function selectRows(rows, columns, search, sort) {
  // A measurement changes with each poll, so its digits would make rows come and go.
  const searched = columns.map(normalizeColumn).filter(({ name }) => !/_(s|bytes)$|^saved_tick$/.test(name));
  const words = search.toLowerCase().split(/\s+/).filter(Boolean);
  const selected = rows.filter((row) => words.every((word) => matchesWord(row, searched, word)));
  if (!sort) return selected;
  const [name, sign] = sort.startsWith("-") ? [sort.slice(1), -1] : [sort, 1];
  const compareValues = (left, right) =>
    typeof (left ?? right) === "number" ? left - right : collator.compare(left ?? "", right ?? "");
  return selected.sort((left, right) => sign * compareValues(left[name], right[name]));
}

/** For a list that is loaded whole. `rows` defaults to the value of `resource`. */
export function LoadedList({ title, prefix = "", resource, rows = resource.value, pageSize = PAGE_SIZE, ...options }) {
  const { id, actions, children, columns, getKey, emptyText } = options;
  const [search, sort, page] = ["search", "sort", "page"].map((name) => getParameter(prefix + name));
  const selected = useMemo(() => rows && selectRows(rows, columns, search, sort), [rows, search, sort]);
  const rowCount = selected?.length ?? 0;
  const lastIndex = Math.max(0, Math.ceil(rowCount / pageSize) - 1);
  const pageIndex = Math.max(0, Math.min(lastIndex, parseInt(page) || 0));
  const [start, end] = [pageIndex * pageSize, Math.min(rowCount, (pageIndex + 1) * pageSize)];
  const setOption = (name) => (value) => setParameters({ [`${prefix}page`]: "", [prefix + name]: value });
  const renderPageButton = (label, index) => html`
    <${Button}
      isDisabled=${index === pageIndex || index < 0 || index > lastIndex}
      onClick=${() => setOption("page")(index)}
    >
      ${label}
    <//>
  `;
  const searchInput = html`<${SearchInput} title=${title} value=${search} onSearch=${setOption("search")} />`;
  const pager = html`
    <span class="muted row-count">${Math.min(start + 1, end)}–${end} of ${rowCount}</span>
    ${renderPageButton("First", 0)}${renderPageButton("Previous", pageIndex - 1)}
    ${renderPageButton("Next", pageIndex + 1)}${renderPageButton("Last", lastIndex)}
  `;
  const controls = [actions, (search || rows?.length > 0) && searchInput, rows?.length > pageSize && pager];
  return html`
    <${Panel}
      id=${id}
      title=${title}
      resources=${options.resources ?? (resource ? [resource] : [])}
      actions=${controls}
    >
      ${children}
      <${Table}
        rows=${selected?.slice(start, end)}
        columns=${columns}
        getKey=${getKey}
        view=${`${search} ${sort} ${pageIndex}`}
        emptyText=${search ? "Nothing matches." : emptyText}
        sort=${sort}
        onSort=${setOption("sort")}
      />
    <//>
  `;
}

/**
 * For a list that the API searches and pages. `getKey` returns a row's cursor. Rows are shown newest first, unless the
 * API pages forward (`isAscending`). `renderActions` gets the rows of the page.
 */
export function PagedList({ title, prefix = "", path, filters = {}, isAscending = false, intervalMs, ...options }) {
  const { id, actions, renderActions, children, columns, getKey, emptyText } = options;
  const search = getParameter(`${prefix}search`);
  // The last key of each earlier page.
  const cursors = getParameter(`${prefix}pages`).split(" ").filter(Boolean);
  const query = { ...filters, search, limit: PAGE_SIZE + 1, [isAscending ? "after" : "before"]: cursors.at(-1) };
  const pagePath = buildPath(path, query);
  const resource = getResource(pagePath, search || Object.keys(filters).length ? SCAN_INTERVAL_MS : intervalMs);
  const rows = isAscending ? resource.value : resource.value?.toReversed();
  const setCursors = (keys) => setParameters({ [`${prefix}pages`]: keys.join(" ") });
  const setSearch = (text) => setParameters({ [`${prefix}search`]: text, [`${prefix}pages`]: "" });
  const showNextPage = () => setCursors([...cursors, getKey(rows[PAGE_SIZE - 1])]);
  const [first, previous, next] = isAscending ? ["First", "Previous", "Next"] : ["Newest", "Newer", "Older"];
  const controls = html`
    ${actions}${renderActions?.(rows?.slice(0, PAGE_SIZE) ?? [])}
    <${SearchInput} title=${title} value=${search} onSearch=${setSearch} />
    <${Button} isDisabled=${!cursors.length} onClick=${() => setCursors([])}>${first}<//>
    <${Button} isDisabled=${!cursors.length} onClick=${() => setCursors(cursors.slice(0, -1))}>${previous}<//>
    <${Button} isDisabled=${!(rows?.length > PAGE_SIZE)} onClick=${showNextPage}>${next}<//>
  `;
  return html`
    <${Panel} id=${id} title=${title} resources=${[resource]} actions=${controls}>
      ${children}
      <${Table}
        rows=${rows?.slice(0, PAGE_SIZE)}
        columns=${columns}
        getKey=${getKey}
        view=${pagePath}
        emptyText=${search ? "Nothing matches." : emptyText}
      />
    <//>
  `;
}
