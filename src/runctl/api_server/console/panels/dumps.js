// The dumps in progress and the latest ones, and manual alerts.

import { ALERT_COMMAND, DRILL_COMMAND, buildCancelDrillCommand } from "../commands/alerts.js";
import { CommandButton } from "../commands/button.js";
import { Badge, Panel, Placeholder } from "../components/basic.js";
import { LOST_COLUMN, formatTick, renderLink } from "../components/values.js";
import { findRecord, getPresentTimeMs, getRecentDumps, status } from "../core/cluster.js";
import { capitalizeText, convertTickToTime, formatDumpName, formatDuration } from "../core/format.js";
import { html } from "../core/view.js";

/** These stay enabled while the status is stale, because any one API server can deliver an alert. */
export const AlertButtons = () =>
  [DRILL_COMMAND, ALERT_COMMAND].map((command) => html`<${CommandButton} command=${command} needsStatus=${false} />`);

export function getDumpState({ cancelled_by: cancelledBy, is_unreadable: isUnreadable, state = "capturing" }) {
  if (cancelledBy) return "cancelled";
  return isUnreadable && state === "capturing" ? "unreadable" : state;
}

export function renderDumpName(dump) {
  const name = capitalizeText(formatDumpName(dump));
  return dump.number ? renderLink("dumps", dump.number, name) : name;
}

function renderProgress(dump, record) {
  const remainingS = (convertTickToTime(dump.stop_tick) - getPresentTimeMs()) / 1000;
  const remainingText = remainingS > 0 ? `${formatDuration(remainingS)} left` : "waiting for the last data";
  const cancelCommand = dump.is_drill && dump.number && buildCancelDrillCommand(dump.number);
  const isKnown = typeof record?.progress === "number";
  return html`
    ${isKnown && html`<progress value=${record.progress} aria-label="Progress of ${formatDumpName(dump)}" />`}
    <div class="row">
      ${isKnown ? `${Math.floor(100 * record.progress)}%` : "Progress unknown"} · ${remainingText}
      ${
        cancelCommand &&
        html`<${CommandButton} class="trailing" command=${cancelCommand} isDisabled=${dump.cancelled_by} />`
      }
    </div>
  `;
}

/** `record` has the figures, if they are known. */
const renderDump = (dump, record, progress) => html`
  <article key=${dump.number ?? `${dump.is_drill} ${dump.start_tick}`}>
    <div class="row">
      <h3>${renderDumpName(dump)}</h3>
      <${Badge} text=${getDumpState(dump)} />
      ${dump.cancelled_by && html`<span class="muted">by ${dump.cancelled_by}</span>`}
    </div>
    <${Placeholder}>
      From ${formatTick(dump.start_tick)}${record && [" · lost: ", LOST_COLUMN.render(record)]}
    <//>
    ${progress}
  </article>
`;

/** The open dumps come from the status, which needs no etcd quorum. Real dumps precede drills. */
export function Dumps() {
  const recent = getRecentDumps();
  const openDumps = (status.value?.open_dumps ?? []).toSorted((left, right) => left.is_drill - right.is_drill);
  const isEnded = (dump) => !openDumps.some(({ number }) => number === dump.number);
  const endedDumps = recent.isStale ? [] : (recent.value ?? []).filter(isEnded).toReversed();

  function renderOpenDump(dump) {
    const record = !recent.isStale && findRecord("/dumps", dump.number);
    return renderDump(dump, record, renderProgress(dump, record));
  }

  return html`
    <${Panel} id="dumps" title="Dumps" resources=${[status]} actions=${html`<${AlertButtons} />`}>
      ${[...openDumps.map(renderOpenDump), ...endedDumps.map((dump) => renderDump(dump, dump))]}
      ${recent.isStale && html`<p class="stale-warning">Earlier dumps cannot be listed now.</p>`}
      ${!recent.isStale && recent.value?.length === 0 && !openDumps.length && html`<${Placeholder}>No dumps.<//>`}
    <//>
  `;
}
