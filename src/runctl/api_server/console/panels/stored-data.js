// The archive files, and the verification of a run or dump.

import { CommandButton } from "../commands/button.js";
import { buildMarkCopiedCommand } from "../commands/data.js";
import { Badge, Button, Panel, Placeholder, UserText } from "../components/basic.js";
import { PagedList } from "../components/lists.js";
import { FieldList, renderLink } from "../components/values.js";
import { api, buildPath } from "../core/api.js";
import { SCAN_INTERVAL_MS } from "../core/cluster.js";
import { formatDateTime, formatSlots, sumValues } from "../core/format.js";
import { html, useLayoutEffect, useState } from "../core/view.js";
import { rewordError } from "../core/wording.js";
import { DownloadButton } from "./download.js";

const SLOTS_PER_VERIFICATION = 600;
const VERIFICATION_TIMEOUT_MS = 86_400_000;
const SUMMED_FIELDS = ["fragment_count", "payload_bytes", "lost_ticks", "pending_ticks", "released_ticks"];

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
    <${CommandButton} command=${buildMarkCopiedCommand("Mark copied", file.name, { names: [file.name] })} />
  </div>
`;

/** `filters` has the number of one run or dump, or is empty. */
const renderMarkAllButtons = (filters = {}) =>
  Object.entries(filters).map(([noun, number]) => {
    const selection = { [`${noun}s`]: [Number(number)] };
    const command = buildMarkCopiedCommand("Mark all copied", `all files of ${noun} ${number}`, selection);
    return html`<${CommandButton} command=${command} />`;
  });

const FILE_COLUMNS = [
  { name: "name", width: 3.4, render: renderFile },
  ...["stream", "slots", "start_tick", "stop_tick", "size_bytes"],
  { name: "run_numbers", label: "Runs", width: 0.7 },
  { name: "dump_numbers", label: "Dumps", width: 0.7 },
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
    actions=${renderMarkAllButtons(options.filters)}
    ...${options}
  />
`;

/** Return the reports of all batches of slots. */
async function verifyData(selection, signal, onProgress) {
  const plan = await api.get(buildPath("/export", selection), { signal });
  const slots = [...new Set(plan.logs.map((log) => log.slot))];
  const reports = [];
  for (let index = 0; index < slots.length; index += SLOTS_PER_VERIFICATION) {
    onProgress(index / slots.length);
    const parameters = { ...selection, slots: formatSlots(slots.slice(index, index + SLOTS_PER_VERIFICATION)) };
    reports.push(await api.get(buildPath("/verify", parameters), { signal, timeoutMs: VERIFICATION_TIMEOUT_MS }));
  }
  return reports;
}

function renderReports(reports) {
  const violations = reports.flatMap((report) => report.violations);
  const totals = SUMMED_FIELDS.map((name) => [name, sumValues(reports.map((report) => report[name]))]);
  const [text, severity] = violations.length ? ["verification failed", "critical"] : ["stored data is intact", "ok"];
  return html`
    <div class="row"><${Badge} text=${text} severity=${severity} /></div>
    <${FieldList} values=${Object.fromEntries(totals)} />
    ${violations.map((violation) => html`<p class="error">${violation}</p>`)}
  `;
}

/** `noun` is "run" or "dump". Leaving the page ends the verification. */
export function Verification({ noun, number }) {
  const [{ progress, reports, error }, setState] = useState({});
  const [abortController] = useState(() => new AbortController());
  useLayoutEffect(() => () => abortController.abort(), []);

  async function startVerification() {
    const reportProgress = (fraction) => setState({ progress: fraction });
    reportProgress(0);
    try {
      setState({ reports: await verifyData({ [noun]: number }, abortController.signal, reportProgress) });
    } catch (failure) {
      setState({ error: failure });
    }
  }

  const isRunning = progress !== undefined;
  const button = html`<${Button} isDisabled=${isRunning} onClick=${startVerification}>Verify<//>`;
  return html`
    <${Panel} id="verification" title="Stored data" actions=${button}>
      <${Placeholder}>
        Verify reads every stored byte. To copy the data to a computer, run${" "}
        <code>runctl export --${noun} ${number} --output DIR</code> there.
      <//>
      ${isRunning && html`<progress value=${progress} aria-label="Progress of the verification" />`}
      ${error && html`<p class="error">Not verified: ${rewordError(error.message)}</p>`}
      ${reports && renderReports(reports)}
    <//>
  `;
}
