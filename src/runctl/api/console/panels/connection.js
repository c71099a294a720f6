// The header and the footer: who is signed in, and which servers answer.

import { createElement } from "../dom.js";
import { MISSING_VALUE, formatTime } from "../format.js";
import { signOut } from "../session.js";
import { createBadge, createButton, createRow, createTrailingGroup } from "../widgets.js";

export function renderHeader({ api, identity, status }) {
  const reachableCount = api.endpoints.filter((endpoint) => endpoint.isReachable).length;
  const updateText = `updated ${formatTime(Date.now() - status.ageMs)} UTC from ${status.value?.api_server}`;
  return createRow(
    createElement("h1", {}, status.value?.name ?? "runctl"),
    createElement("span", { class: "muted" }, "runctl shift console"),
    createTrailingGroup(
      status.isStale ? createBadge("stale", "warning") : createBadge("live", "notice"),
      createElement("span", { class: "muted" }, status.value && updateText),
      createBadge(
        `${reachableCount} of ${api.endpoints.length} API servers`,
        reachableCount < api.endpoints.length ? "warning" : "neutral",
      ),
      createElement("strong", {}, identity.name),
      createBadge(identity.role),
      createButton("Sign out", () => signOut()),
    ),
  );
}

export function renderFooter({ api, status }) {
  const createLink = ({ origin, isReachable }) =>
    createElement(
      "a",
      { href: `${origin}/${location.search}`, target: "_blank" },
      origin,
      !isReachable && " (down, or its certificate is not trusted)",
    );
  return createRow(
    "API servers:",
    api.endpoints.map(createLink),
    createTrailingGroup(
      `Controller ${status.value?.active_controller ?? MISSING_VALUE} · `,
      `etcd leader ${status.value?.store_leader ?? MISSING_VALUE} · `,
      `configuration generation ${status.value?.generation ?? MISSING_VALUE}`,
    ),
  );
}
