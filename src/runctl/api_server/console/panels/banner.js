// The banner that says whether data is safe, and what to do. Its height is fixed, so a new cause moves nothing.

import { Remedy } from "../commands/remedy.js";
import { Button } from "../components/basic.js";
import { status } from "../core/cluster.js";
import { formatCause, formatCount, formatDumpName, formatRate, formatSeconds } from "../core/format.js";
import { describeExclusions, healthSummary } from "../core/health.js";
import { html } from "../core/view.js";

const VISIBLE_CAUSE_COUNT = 2;

const renderCause = ({ key, cause, remedy, slots }) => html`
  <${Remedy} key=${key} text="What to do: ${remedy}" slots=${slots} alarmKey=${key}>
    <p class="cause" title=${cause}><bdi>${formatCause(cause)}</bdi></p>
  <//>
`;

function Activity({ report, headline }) {
  const describePartition = ({ name, state, run_number: runNumber }) =>
    runNumber ? `${name}: run ${runNumber} ${state}` : `${name}: ${state === "unknown" ? "state unknown" : "no run"}`;
  const describeDump = (dump) => `${formatDumpName(dump)} ${dump.cancelled_by ? "cancelled" : "in progress"}`;
  const dumps = report.open_dumps.filter((dump) => !dump.is_drill);
  const parts = [
    ...(report.excluded.length ? [describeExclusions(report)] : []).filter((text) => text !== headline),
    ...report.partitions.map(describePartition),
    ...report.open_dumps.filter((dump) => dump.is_drill).map(describeDump),
  ];
  return html`
    <p>${dumps.map((dump) => html`<strong>Supernova ${describeDump(dump)}</strong>${" · "}`)}${parts.join(" · ")}</p>
  `;
}

function AllCauses({ causes }) {
  const hideAfterNavigation = ({ target, currentTarget }) => target.closest("a") && currentTarget.hidePopover();
  return html`
    <${Button} popovertarget="all-causes">Show ${formatCount(causes.length, "cause")}<//>
    <div id="all-causes" popover="auto" onClick=${hideAfterNavigation}>${causes.map(renderCause)}</div>
  `;
}

export function Banner() {
  const { severity, symbol, headline, causes } = healthSummary.value;
  const report = status.isStale ? null : status.value;
  const advice = report?.unacknowledged_alarm_count ? "Read and acknowledge the alarms." : "No fault needs attention.";
  return html`
    <section id="summary" class="banner ${severity}" aria-label="Summary">
      <span class="symbol" aria-hidden="true">${symbol}</span>
      <div class="headline" role="status">
        <h2>${headline}</h2>
        ${report && html`<${Activity} report=${report} headline=${headline} />`}
      </div>
      <div class="causes">
        ${causes.slice(0, VISIBLE_CAUSE_COUNT).map(renderCause)} ${report && !causes.length && html`<p>${advice}</p>`}
      </div>
      ${causes.length > 0 && html`<${AllCauses} causes=${causes} />`}
      ${
        report &&
        html`
          <dl>
            <dt>Data rate</dt>
            <dd>${formatRate(report.bytes_per_s)}</dd>
            <dt>Ring headroom</dt>
            <dd>${formatSeconds(report.min_ring_headroom_s)}</dd>
            <dt>New alarms</dt>
            <dd>${report.unacknowledged_alarm_count}</dd>
          </dl>
        `
      }
    </section>
  `;
}
