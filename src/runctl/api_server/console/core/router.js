// The address of a view: #/PAGE or #/PAGE/NAME, with its search text, sort order and time window as parameters.

import { buildPath } from "./api.js";
import { computed, signal } from "./view.js";

const hash = signal(location.hash);
const splitHash = () => hash.value.slice(1).split("?");

addEventListener("hashchange", () => (hash.value = location.hash));

export const currentPath = computed(() => splitHash()[0]);

export const buildPageAddress = (page, parameters) => buildPath(`#/${page}`, parameters);
export const buildDetailsAddress = (page, name) => `#/${page}/${encodeURIComponent(name)}`;
export const getParameter = (name) => new URLSearchParams(splitHash()[1]).get(name) ?? "";

/** Change parameters without adding to the browser's history. */
export function setParameters(changes) {
  const [path, query] = splitHash();
  const parameters = { ...Object.fromEntries(new URLSearchParams(query)), ...changes };
  history.replaceState(null, "", buildPath(`#${path || "/"}`, parameters));
  hash.value = location.hash;
}
