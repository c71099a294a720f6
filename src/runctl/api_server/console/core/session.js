// Signing in and out. The token is kept in sessionStorage, so it survives a reload but not the tab.

import { api, sleep } from "./api.js";
import { computed, signal } from "./view.js";

const RETRY_INTERVAL_MS = 1000;

export const loadSessionValue = (name) => JSON.parse(sessionStorage.getItem(`runctl.${name}`));

/** A `value` of null removes the entry. */
export function saveSessionValue(name, value) {
  if (value === null) sessionStorage.removeItem(`runctl.${name}`);
  else sessionStorage.setItem(`runctl.${name}`, JSON.stringify(value));
}

export const identity = signal(null);
export const canOperate = computed(() => ["operator", "expert"].includes(identity.value?.role));
export const signInState = signal({ isConnecting: false, message: "" });

/** The reload discards all cluster data and ends the polling. `message` is shown on the sign-in form. */
export function signOut(message = "") {
  sessionStorage.clear();
  saveSessionValue("sign-out-message", message);
  location.reload();
}

async function createSession(token) {
  if (!/^[!-~]+$/.test(token)) throw new Error("a token consists of printable ASCII characters, without spaces");
  api.token = token;
  const principal = await api.get("/identity", { isProbe: true });
  if (principal.role === "alert") {
    throw new Error(`token '${principal.name}' has the role 'alert', but the console requires 'viewer' or higher`);
  }
  saveSessionValue("token", token);
  api.onUnauthenticated = (message) => signOut(`Signed out: ${message}`);
  identity.value = principal;
}

/** Keep trying until a server accepts or rejects `token`. */
export async function signIn(token) {
  signInState.value = { isConnecting: true, message: "" };
  while (!identity.value) {
    try {
      await createSession(token);
    } catch ({ isTransient = false, message }) {
      signInState.value = { isConnecting: isTransient, message: isTransient ? message : `Sign-in failed: ${message}` };
      if (!isTransient) return;
      await sleep(RETRY_INTERVAL_MS);
    }
  }
}

export function resumeSession() {
  api.setEndpoints(loadSessionValue("endpoints") ?? []);
  signInState.value = { isConnecting: false, message: loadSessionValue("sign-out-message") };
  saveSessionValue("sign-out-message", null);
  const token = loadSessionValue("token");
  if (token) signIn(token);
}
