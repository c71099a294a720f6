// The header and the footer: who is signed in, how they are told of alarms, and which servers answer.

import { Badge, Button } from "../components/basic.js";
import {
  isSoundEnabled,
  notificationPermission,
  playAlarmSound,
  requestNotificationPermission,
} from "../core/announcements.js";
import { api } from "../core/api.js";
import { status } from "../core/cluster.js";
import { MISSING_VALUE, formatTime } from "../core/format.js";
import { identity, signOut } from "../core/session.js";
import { html } from "../core/view.js";

function AnnouncementControls() {
  const permission = notificationPermission.value;
  return html`
    ${permission === "default" && html`<${Button} onClick=${requestNotificationPermission}>Enable notifications<//>`}
    ${permission === "denied" && html`<${Badge} text="notifications blocked" />`}
    <${Button} class=${isSoundEnabled.value ? "sound" : "sound primary"} onClick=${playAlarmSound}>
      ${isSoundEnabled.value ? "Test sound" : "Enable sound"}
    <//>
  `;
}

export function Header() {
  const reachableCount = api.endpoints.filter((endpoint) => endpoint.isReachable).length;
  const severity = reachableCount < api.endpoints.length ? "warning" : "neutral";
  return html`
    <header id="header" class="row">
      <h1>${status.value?.name ?? "runctl"}</h1>
      ${status.isStale ? html`<${Badge} text="stale" />` : html`<${Badge} text="live" severity="notice" />`}
      <${Badge} text="${reachableCount} of ${api.endpoints.length} API servers" severity=${severity} />
      <span class="muted update-time">
        ${status.value && `updated ${formatTime(status.updateTime)} UTC from ${status.value.api_server}`}
      </span>
      <div class="row trailing">
        <${AnnouncementControls} />
        <strong>${identity.value.name}</strong>
        <${Badge} text=${identity.value.role} severity="neutral" />
        <${Button} onClick=${() => signOut()}>Sign out<//>
      </div>
    </header>
  `;
}

const RACK_COUNTS = ["no further rack", "one rack", "two racks"];

export function Footer() {
  const renderEndpoint = ({ origin, isReachable }) => html`
    <a href="${origin}/${location.search}" target="_blank">
      ${origin}${!isReachable && " (down, or its certificate is not trusted)"}
    </a>
  `;
  const parts = [
    `Survives the loss of ${RACK_COUNTS[status.value?.tolerated_rack_loss_count] ?? MISSING_VALUE}`,
    `controller ${status.value?.active_controller ?? MISSING_VALUE}`,
    `etcd leader ${status.value?.store_leader ?? MISSING_VALUE}`,
    `configuration generation ${status.value?.generation ?? MISSING_VALUE}`,
    "times are UTC",
  ];
  return html`
    <footer id="footer" class="row">
      API servers: ${api.endpoints.map(renderEndpoint)}<span class="trailing">${parts.join(" · ")}</span>
    </footer>
  `;
}
