// The pages, and the navigation between them.

import { Panel } from "../components/basic.js";
import { status } from "../core/cluster.js";
import { buildPageAddress, currentPath } from "../core/router.js";
import { computed, html, useLayoutEffect, useRef } from "../core/view.js";
import { Events, Logbook } from "../panels/events.js";
import { Files } from "../panels/stored-data.js";
import { AlarmsPage } from "./alarms.js";
import { ClusterPage, ConfigurationPage } from "./cluster.js";
import { DumpPage, DumpsPage } from "./dumps.js";
import { IncidentsPage } from "./incidents.js";
import { OverviewPage } from "./overview.js";
import { ProcessPage, ProcessesPage } from "./processes.js";
import { RunPage, RunsPage } from "./runs.js";
import { ServerPage, ServersPage } from "./servers.js";
import { SlotPage, SlotsPage } from "./slots.js";
import { StoragePage } from "./storage.js";
import { UptimePage } from "./uptime.js";

// The first part of the address, the label, the page, and the page for one name.
const PAGES = [
  ["", "Overview", OverviewPage],
  ["alarms", "Alarms", AlarmsPage],
  ["runs", "Runs", RunsPage, RunPage],
  ["dumps", "Dumps", DumpsPage, DumpPage],
  ["slots", "Slots", SlotsPage, SlotPage],
  ["servers", "Servers", ServersPage, ServerPage],
  ["processes", "Processes", ProcessesPage, ProcessPage],
  ["storage", "Storage", StoragePage],
  ["files", "Files", Files],
  ["events", "Events", Events],
  ["incidents", "Incidents", IncidentsPage],
  ["logbook", "Logbook", Logbook],
  ["uptime", "Uptime", UptimePage],
  ["cluster", "Cluster", ClusterPage, ConfigurationPage],
].map(([id, label, ListPage, DetailsPage]) => ({ id, label, ListPage, DetailsPage }));

const route = computed(() => {
  const [, id = "", encodedName = ""] = currentPath.value.split("/");
  // Unlike decodeURIComponent, this accepts a malformed address.
  const name = new URLSearchParams(`name=${encodedName}`).get("name");
  return { page: PAGES.find((page) => page.id === id), name };
});

const UnknownPage = () => html`<${Panel} title="No such page"><a href="#/">Go to the overview.</a><//>`;

export function Navigation() {
  const alarmCount = status.value?.unacknowledged_alarm_count || undefined;
  const renderLink = ({ id, label }) => html`
    <a
      href=${buildPageAddress(id)}
      aria-current=${id === route.value.page?.id && "page"}
      data-count=${id === "alarms" ? alarmCount : undefined}
      aria-label=${label}
      >${label}</a
    >
  `;
  return html`<nav aria-label="Pages">${PAGES.map(renderLink)}</nav>`;
}

export function CurrentPage() {
  const { page, name } = route.value;
  const Page = (name ? page?.DetailsPage : page?.ListPage) ?? UnknownPage;
  const mainRef = useRef();
  useLayoutEffect(() => {
    mainRef.current.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [currentPath.value]);
  return html`<main ref=${mainRef} tabindex="-1"><${Page} key=${currentPath.value} name=${name} /></main>`;
}
