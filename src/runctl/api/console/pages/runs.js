// The run queues, the run registry, and one run.

import { CommandButton } from "../commands/button.js";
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
import { PagedList } from "../components/lists.js";
import { Table } from "../components/table.js";
import { renderLink } from "../components/values.js";
import { getPresentTimeMs, getScaledInterval, getScaledResource } from "../core/cluster.js";
import { convertTickToTime, formatDuration } from "../core/format.js";
import { html } from "../core/view.js";
import { Events, Logbook } from "../panels/events.js";
import { Gaps } from "../panels/gaps.js";
import { Files, Verification } from "../panels/stored-data.js";

function getLengthS(run) {
  const stopMs = run.stop_tick ? convertTickToTime(run.stop_tick) : getPresentTimeMs();
  return (stopMs - convertTickToTime(run.start_tick)) / 1000;
}

const renderType = (run) => [run.run_type, " ", run.is_raw && html`<${Badge} text="raw" severity="notice" />`];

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
  "lost_ticks",
  "pending_ticks",
  { name: "operator", width: 1.3 },
  COMMENT_COLUMN,
];

function Queue({ partition }) {
  const { name, state, queue } = partition;
  const isIdle = ["initial", "configured"].includes(state);
  const rows = queue.map((run, index) => ({ ...run, position: index + 1, queueDigest: partition.queue_digest }));
  const renderRemoval = (run) => html`<${CommandButton} command=${buildDequeueCommand(name, run)} />`;
  const columns = [
    "position",
    TYPE_COLUMN,
    "duration_s",
    { name: "rolls_over", label: "Repeats" },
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
        rows=${rows}
        columns=${columns}
        getKey=${(run) => `${run.queueDigest} ${run.position}`}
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
    emptyText="No runs."
  />
`;

const adaptFields = ({ number, start_time: startTime, ...run }) => ({
  state: run.state,
  length_s: getLengthS(run),
  ...run,
  pauses: run.pauses.map(([start, stop]) => ({ start_tick: start, stop_tick: stop })),
});

export function RunPage({ name }) {
  const resource = getScaledResource(`/runs/${encodeURIComponent(name)}`);
  const filters = { run: name };
  return html`
    <${Details} title="Run ${name}" resource=${resource} adaptFields=${adaptFields} />
    ${
      resource.value &&
      html`
        <${Gaps} filters=${filters} />
        <${Logbook} prefix="notes-" filters=${filters} />
        <${Events} prefix="events-" filters=${filters} />
        <${Verification} noun="run" number=${name} />
        <${Files} prefix="files-" filters=${filters} />
      `
    }
  `;
}
