// The run queues, the run registry, and one run.

import { CommandButton } from "../commands/button.js";
import { buildTagCommand } from "../commands/data.js";
import {
  buildClearQueueCommand,
  buildConfigureCommand,
  buildDequeueCommand,
  buildEnqueueCommand,
  buildScrapCommand,
  buildStartQueuedCommand,
  getPartitions,
} from "../commands/runs.js";
import { Badge, Panel } from "../components/basic.js";
import { Details } from "../components/details.js";
import { Filters, readFilters } from "../components/filters.js";
import { PagedList } from "../components/lists.js";
import { Table } from "../components/table.js";
import { LOST_COLUMN, markUnconfirmedLosses, renderLink } from "../components/values.js";
import { getPresentTimeMs, getScaledInterval, getScaledResource } from "../core/cluster.js";
import { convertTickToTime, convertTimeToTick, formatDuration } from "../core/format.js";
import { html } from "../core/view.js";
import { Events, Logbook } from "../panels/events.js";
import { Gaps } from "../panels/gaps.js";
import { Files, Verification } from "../panels/stored-data.js";
import { RunTriggers } from "../panels/triggers.js";

function getLengthS(run) {
  const stopMs = run.stop_tick ? convertTickToTime(run.stop_tick) : getPresentTimeMs();
  return (stopMs - convertTickToTime(run.start_tick)) / 1000;
}

const renderType = (run) => [run.run_type, " ", run.is_raw && html`<${Badge} text="raw" severity="notice" />`];

const renderTag = ({ tag, tag_reason: reason }) =>
  tag && html`<span title=${reason}><${Badge} text=${tag} severity=${tag === "good" ? "ok" : "critical"} /></span>`;

function parseTime(text) {
  const timeMs = Date.parse(`${text}Z`);
  return timeMs >= 0 ? convertTimeToTick(timeMs) : undefined;
}

const RUN_FILTERS = [
  { name: "tag", label: "Tag", options: ["good", "bad", "none"] },
  { name: "run_type", label: "Run type", size: 12 },
  { name: "start_tick", label: "From (UTC)", type: "datetime-local", parse: parseTime },
  { name: "end_tick", label: "To (UTC)", type: "datetime-local", parse: parseTime },
];
const TYPE_COLUMN = { name: "type", width: 1.4, render: renderType };
const COMMENT_COLUMN = {
  name: "comment",
  width: 3,
  render: ({ comment }) => html`<p class="one-line" title=${comment}><bdi>${comment}</bdi></p>`,
};
const RUN_COLUMNS = [
  { name: "run", width: 0.7, render: (run) => renderLink("runs", run.number) },
  "partition",
  TYPE_COLUMN,
  "state",
  "start_time",
  { name: "length", width: 1.1, render: (run) => formatDuration(getLengthS(run)) },
  LOST_COLUMN,
  "pending_ticks",
  { name: "tag", width: 0.7, render: renderTag },
  { name: "operator", width: 1.3 },
  COMMENT_COLUMN,
];

function Queue({ partition }) {
  const { name, state, queue } = partition;
  const isIdle = ["initial", "configured"].includes(state);
  const renderRemoval = (run) => html`<${CommandButton} command=${buildDequeueCommand(name, run)} />`;
  const columns = [
    { name: "id", width: 0.6 },
    TYPE_COLUMN,
    "duration_s",
    { name: "rolls_over", label: "Repeats" },
    { name: "parameter_overrides", width: 2 },
    "operator",
    COMMENT_COLUMN,
    { name: "actions", render: renderRemoval },
  ];
  const actions = html`
    <${Badge} text=${state} />
    <${CommandButton} command=${buildConfigureCommand(name)} isDisabled=${state !== "initial"} />
    <${CommandButton} command=${buildScrapCommand(name)} isDisabled=${!["configuring", "configured"].includes(state)} />
    <${CommandButton} command=${buildStartQueuedCommand(partition)} isDisabled=${!isIdle || !queue.length} />
    <${CommandButton} command=${buildClearQueueCommand(partition)} isDisabled=${!queue.length} />
    <${CommandButton} command=${buildEnqueueCommand(name)} class="primary" />
  `;
  return html`
    <${Panel} title="Queue of partition ${name}" resources=${[getPartitions()]} actions=${actions}>
      <${Table}
        rows=${queue}
        columns=${columns}
        getKey=${(run) => run.id}
        emptyText="No run is queued."
      />
    <//>
  `;
}

export const RunsPage = () => html`
  ${getPartitions().value?.map((partition) => html`<${Queue} key=${partition.name} partition=${partition} />`)}
  <${PagedList}
    id="runs"
    title="Runs"
    path="/runs"
    intervalMs=${getScaledInterval()}
    columns=${RUN_COLUMNS}
    getKey=${(run) => run.number}
    filters=${readFilters(RUN_FILTERS)}
    emptyText="No runs."
  >
    <${Filters} filters=${RUN_FILTERS} />
  <//>
`;

const adaptFields = ({ number, start_time: startTime, triggers, ...run }) => ({
  state: run.state,
  length_s: getLengthS(run),
  ...markUnconfirmedLosses(run),
  pauses: run.pauses.map(([start, stop]) => ({ start_tick: start, stop_tick: stop })),
});

export function RunPage({ name }) {
  const resource = getScaledResource(`/runs/${encodeURIComponent(name)}`);
  const filters = { run: name };
  const actions = resource.value && html`<${CommandButton} command=${buildTagCommand(resource.value.number)} />`;
  return html`
    <${Details} title="Run ${name}" resource=${resource} actions=${actions} adaptFields=${adaptFields} />
    ${
      resource.value &&
      html`
        <${RunTriggers} resource=${resource} />
        <${Gaps} filters=${filters} />
        <${Logbook} prefix="notes-" filters=${filters} />
        <${Events} prefix="events-" filters=${filters} />
        <${Verification} noun="run" number=${name} />
        <${Files} prefix="files-" filters=${filters} />
      `
    }
  `;
}
