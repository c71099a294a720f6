// What a crew watches during a shift.

import { html } from "../core/view.js";
import { Alarms } from "../panels/alarms.js";
import { Dumps } from "../panels/dumps.js";
import { ClusterMap } from "../panels/map.js";
import { Plots } from "../panels/plots.js";
import { RunControl } from "../panels/run-control.js";
import { Timeline } from "../panels/timeline.js";
import { OpenRunTriggers } from "../panels/triggers.js";

export const OverviewPage = () => html`
  <div class="controls"><${RunControl} /><${Alarms} /><${Dumps} /></div>
  <${ClusterMap} />
  <${Plots} />
  <${Timeline} />
  <${OpenRunTriggers} />
`;
