// The supervised processes, and one process with its output.

import { CommandButton } from "../commands/button.js";
import { buildRestartCommand } from "../commands/maintenance.js";
import { Button, Panel, Placeholder } from "../components/basic.js";
import { Details } from "../components/details.js";
import { LoadedList, SearchInput } from "../components/lists.js";
import { renderLink } from "../components/values.js";
import { api, buildPath } from "../core/api.js";
import { getScaledResource, getServers } from "../core/cluster.js";
import { removeColorCodes } from "../core/format.js";
import { getResource } from "../core/resource.js";
import { getParameter, setParameters } from "../core/router.js";
import { html } from "../core/view.js";

const MAX_LINE_COUNT = 100_000;
const MAX_OUTPUT_LENGTH = 2_000_000;

const renderRestartButton = (process) =>
  html`<${CommandButton} command=${buildRestartCommand(process)} isDisabled=${process.pid === null} />`;

const COLUMNS = [
  { name: "name", width: 2.2, render: (process) => renderLink("processes", process.name) },
  ...["state", "kind", { name: "server", width: 1.3 }, "pid", { name: "restart_count", label: "Restarts" }],
  { name: "last_error", width: 4 },
  { name: "actions", render: renderRestartButton },
];

/** Without `server`, every process is listed. */
export function ProcessList({ server }) {
  const resource = getScaledResource("/processes");
  const rows = resource.value?.filter((process) => !server || process.server === server) ?? null;
  return html`
    <${LoadedList}
      id="processes"
      title="Processes"
      resource=${resource}
      rows=${rows}
      columns=${COLUMNS}
      getKey=${(process) => process.name}
      emptyText="No processes."
    />
  `;
}

export const ProcessesPage = () => html`<${ProcessList} />`;

/** Each page stays a text node of its own, so that new output does not clear a selection. */
async function fetchOutput(name, lineCount, previous) {
  const parameters = previous ? { cursor: previous.cursor } : { line_count: lineCount };
  const page = await api.get(buildPath(`/processes/${encodeURIComponent(name)}/logs`, parameters));
  const newPage = { ...page, text: removeColorCodes(page.text) };
  const pages = [...(previous?.pages ?? []), newPage].filter(({ text }) => text);
  let length = pages.reduce((sum, { text }) => sum + text.length, 0);
  while (length > MAX_OUTPUT_LENGTH) length -= pages.shift().text.length;
  return { cursor: page.cursor, pages };
}

function filterLines(pages, search) {
  const lines = pages
    .map((page) => page.text)
    .join("")
    .split("\n");
  return lines.filter((line) => line.toLowerCase().includes(search.toLowerCase())).join("\n") || "Nothing matches.";
}

function Output({ name }) {
  const [search, lineCount] = [getParameter("search"), getParameter("lines")];
  const resource = getResource(`output ${name} ${lineCount}`, 1000, (previous) =>
    fetchOutput(name, lineCount, previous),
  );
  const pages = resource.value?.pages;
  const actions = html`
    <${SearchInput} title="Output" value=${search} onSearch=${(text) => setParameters({ search: text })} />
    <${Button} isDisabled=${lineCount} onClick=${() => setParameters({ lines: MAX_LINE_COUNT })}>Load earlier output<//>
  `;
  const renderPage = ({ cursor, text }) => html`<span key=${cursor}>${text}</span>`;
  return html`
    <${Panel} id="output" title="Output of ${name}" resources=${[resource]} actions=${actions}>
      ${
        pages?.length
          ? html`<div class="log" tabindex="0">
              <pre>${search ? filterLines(pages, search) : pages.map(renderPage)}</pre>
            </div>`
          : !resource.error && html`<${Placeholder}>${pages ? "No output yet." : "Loading…"}<//>`
      }
    <//>
  `;
}

export function ProcessPage({ name }) {
  // An agent has output, but nothing supervises it.
  if (getServers().value?.some((server) => name === `agent-${server.name}`)) return html`<${Output} name=${name} />`;
  const resource = getResource(`/processes/${encodeURIComponent(name)}`);
  return html`
    <${Details}
      title="Process ${name}"
      resource=${resource}
      actions=${resource.value && renderRestartButton(resource.value)}
    />
    <${Output} name=${name} />
  `;
}
