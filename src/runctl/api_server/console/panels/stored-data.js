// The archive files, and the verification of a run or dump.

import { CommandButton } from "../commands/button.js";
import { buildMarkAllCopiedCommand, buildMarkCopiedCommand } from "../commands/data.js";
import { Badge, Button, Panel, Placeholder, UserText } from "../components/basic.js";
import { PagedList } from "../components/lists.js";
import { renderLink } from "../components/values.js";
import { LONG_OPERATION_TIMEOUT_MS, api, buildPath } from "../core/api.js";
import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { formatDateTime } from "../core/format.js";
import { html, useLayoutEffect, useState } from "../core/view.js";
import { rewordError } from "../core/wording.js";
import { DownloadButton } from "./download.js";

const BADGES_BY_VERDICT = {
  intact: { text: "stored data is intact", severity: "ok" },
  incomplete: { text: "not all data was verified", severity: "warning" },
  failed: { text: "verification failed", severity: "critical" },
};
const LOSS_BADGE = { text: "data was lost", severity: "critical" };

function renderFile({ name, sha256, copies }) {
  const renderCopy = ({ server, path }) => html`<p>${server}: <code>${path}</code></p>`;
  return html`<details>
    <summary>${name}</summary>
    ${copies.map(renderCopy)}
    <p>SHA-256: <code>${sha256}</code></p>
  </details>`;
}

const renderCopies = ({ copies }) =>
  copies.map((copy) => html`<p>${renderLink("servers", copy.server)}${!copy.is_reachable && " (unreachable)"}</p>`);

const renderOffsiteCopy = ({ offsite_copy: copy }) =>
  copy && html`<span title="${copy.operator}, ${formatDateTime(copy.time)}"><${UserText}>${copy.location}<//></span>`;

const renderActions = (file) => html`
  <div class="row">
    <${DownloadButton} file=${file} />
    <${CommandButton} command=${buildMarkCopiedCommand(file)} />
  </div>
`;

const renderMarkAllButton = (files) =>
  html`<${CommandButton} command=${buildMarkAllCopiedCommand(files)} isDisabled=${!files.length} />`;

const FILE_COLUMNS = [
  { name: "name", width: 3.4, render: renderFile },
  ...["stream", "slots", "start_tick", "stop_tick", "size_bytes"],
  { name: "run_numbers", label: "Runs", width: 0.7 },
  { name: "dump_numbers", label: "Dumps", width: 0.9 },
  { name: "copies", width: 1.4, render: renderCopies },
  { name: "offsite_copy", label: "Copied to", width: 1.2, render: renderOffsiteCopy },
  { name: "actions", width: 2.8, render: renderActions },
];

export const Files = (options) => html`
  <${PagedList}
    id="files"
    title="Files"
    path="/files"
    isAscending
    intervalMs=${SCAN_INTERVAL_MS}
    columns=${FILE_COLUMNS}
    getKey=${(file) => file.name}
    emptyText="No files are archived."
    renderActions=${options.filters && renderMarkAllButton}
    ...${options}
  />
`;

const selectBadge = (verdict, lostTicks) =>
  verdict === "incomplete" && Number(lostTicks) > 0 ? LOSS_BADGE : BADGES_BY_VERDICT[verdict];

const renderReport = ({ verdict, summary, violations, lost_ticks: lostTicks }) => html`
  <div class="row"><${Badge} ...${selectBadge(verdict, lostTicks)} /></div>
  <p>${summary}</p>
  ${violations.map((violation) => html`<p class="error">${violation}</p>`)}
`;

/** `noun` is "run" or "dump". Leaving the page ends the verification. */
export function Verification({ noun, number }) {
  const [{ isRunning, report, error }, setState] = useState({});
  const [abortController] = useState(() => new AbortController());
  useLayoutEffect(() => () => abortController.abort(), []);

  async function startVerification() {
    setState({ isRunning: true });
    try {
      const options = { signal: abortController.signal, timeoutMs: LONG_OPERATION_TIMEOUT_MS };
      setState({ report: await api.get(buildPath("/verify", { [noun]: number }), options) });
    } catch (failure) {
      setState({ error: failure });
    }
  }

  const button = html`<${Button} isDisabled=${isRunning} onClick=${startVerification}>Verify<//>`;
  return html`
    <${Panel} id="verification" title="Stored data" actions=${button}>
      <${Placeholder}>
        Verify reads every stored byte. To copy the data to a computer, run${" "}
        <code>runctl export --${noun} ${number} --output DIR</code> there.
      <//>
      ${isRunning && html`<progress aria-label="Progress of the verification" />`}
      ${error && html`<p class="error">Not verified: ${rewordError(error.message)}</p>`}
      ${report && renderReport(report)}
    <//>
  `;
}
