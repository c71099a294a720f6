// The present and past alarms.

import { PagedList } from "../components/lists.js";
import { html } from "../core/view.js";
import { Alarms } from "../panels/alarms.js";

const COLUMNS = [
  "raised_time",
  "cleared_time",
  "severity",
  { name: "key", label: "Alarm", width: 2 },
  { name: "cause", width: 6 },
];

export const AlarmsPage = () => html`
  <${Alarms} />
  <${PagedList}
    id="past-alarms"
    title="Past alarms"
    path="/alarms/history"
    columns=${COLUMNS}
    getKey=${(alarm) => alarm.id}
    emptyText="No past alarms."
  />
`;
