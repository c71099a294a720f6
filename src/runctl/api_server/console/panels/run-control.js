// Each partition's run, its commands and its control lock. Every button keeps its position in every state.

import { CommandButton } from "../commands/button.js";
import {
  buildReleaseLockCommand,
  buildTakeLockCommand,
  buildTakeoverCommand,
  findLock,
  getLocks,
} from "../commands/locks.js";
import {
  buildNextCommand,
  buildStartCommand,
  buildTransitionCommand,
  findPartition,
  getPartitions,
} from "../commands/runs.js";
import { Badge, Panel } from "../components/basic.js";
import { FieldList, markUnconfirmedLosses, renderLink } from "../components/values.js";
import { findRecord, getPresentTimeMs, status } from "../core/cluster.js";
import { convertTickToTime, formatCount, formatRunSettings } from "../core/format.js";
import { identity } from "../core/session.js";
import { html } from "../core/view.js";

const isHeldByOther = ({ holder }) => Boolean(holder) && holder !== identity.value.name;

const describeQueue = (queue) => `${formatCount(queue.length, "run")} queued; next: ${formatRunSettings(queue[0])}`;

const renderButton = (command, isAllowed, attributes) =>
  html`<${CommandButton} command=${command} isDisabled=${!isAllowed} ...${attributes} />`;

function RunButtons({ partition, run, details }) {
  const isLocked = isHeldByOther(findLock(partition.name));
  const state = run?.deferred_action === "pause" ? "paused" : partition.state;
  const isInState = (...states) => !isLocked && states.includes(state);
  const nextCommand = run && details && buildNextCommand(details, run);
  return html`
    <div class="row">
      ${renderButton(buildStartCommand(partition.name), isInState("initial", "configured"), { class: "primary" })}
      ${renderButton(buildTransitionCommand(partition, "pause"), isInState("running"))}
      ${renderButton(buildTransitionCommand(partition, "resume"), isInState("paused"))}
      ${renderButton(nextCommand ?? { label: "Next run" }, nextCommand && isInState("running", "paused"))}
      ${renderButton(buildTransitionCommand(partition, "stop"), isInState("running", "paused"))}
    </div>
  `;
}

function LockButtons({ lock }) {
  return html`
    <div class="row">
      ${renderButton(buildTakeLockCommand(lock.partition), lock.holder === null)}
      ${renderButton(buildReleaseLockCommand(lock.partition), lock.holder === identity.value.name)}
      ${renderButton(buildTakeoverCommand(lock), isHeldByOther(lock))}
    </div>
  `;
}

function renderRun(run) {
  const elapsedS = Math.max(0, Math.floor((getPresentTimeMs() - convertTickToTime(run.start_tick)) / 1000));
  const timing = run.duration_s && { duration_s: run.duration_s, time_left_s: Math.max(0, run.duration_s - elapsedS) };
  return html`
    <div class="row">
      <strong>${renderLink("runs", run.number, `Run ${run.number}`)}</strong>
      ${run.run_type} ${run.is_raw && html`<${Badge} text="raw" severity="notice" />`}
      ${run.deferred_action && html`<${Badge} text="will ${run.deferred_action} when the dump ends" />`}
    </div>
    <${FieldList} values=${{ elapsed_s: elapsedS, ...timing, lost_ticks: markUnconfirmedLosses(run).lost_ticks }} />
    ${run.comment && html`<p class="muted one-line" title=${run.comment}><bdi>${run.comment}</bdi></p>`}
  `;
}

function Partition({ partition }) {
  const [lock, details] = [findLock(partition.name), findPartition(partition.name)];
  const run = findRecord("/runs", partition.run_number);
  const queue = details?.queue ?? [];
  const lockText = lock.holder ? `Lock held by ${lock.holder}` : lock.holder === null && "Control lock is free";
  return html`
    <article>
      <div class="row unwrapped">
        <h3>${partition.name}</h3>
        <${Badge} text=${partition.state} />
        ${status.value.partitions.length > 1 && html`<${Badge} text=${partition.health} />`}
        <span class="muted one-line trailing" title=${lock.reason}>${lockText}</span>
      </div>
      <${RunButtons} partition=${partition} run=${run} details=${details} />
      <${LockButtons} lock=${lock} />
      <div class="current-run">
        ${run && renderRun(run)}
        ${queue.length > 0 && html`<a class="one-line" href="#/runs">${describeQueue(queue)}</a>`}
        ${details?.configure_failure && html`<p class="error">${details.configure_failure}</p>`}
      </div>
    </article>
  `;
}

export const RunControl = () => html`
  <${Panel} id="run-control" title="Run control" resources=${[status, getLocks(), getPartitions()]}>
    ${status.value?.partitions.map((partition) => html`<${Partition} key=${partition.name} partition=${partition} />`)}
  <//>
`;
