// Signing in and out. The token is kept in sessionStorage, so it survives a reload but not the tab.

import { ApiClient } from "./api.js";

const TOKEN_KEY = "runctl.token";
const MESSAGE_KEY = "runctl.sign-out-message";

/** The reload discards all cluster data and ends the polling. `message` is shown on the sign-in form. */
export function signOut(message = "") {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(MESSAGE_KEY, message);
  location.reload();
}

async function createSession(token) {
  if (!/^[!-~]+$/.test(token)) throw new Error("a token consists of printable ASCII characters, without spaces");
  const identity = await new ApiClient(token, () => {}).get("/identity");
  if (identity.role === "alert") {
    throw new Error(`token '${identity.name}' has the role 'alert', but the console requires 'viewer' or higher`);
  }
  sessionStorage.setItem(TOKEN_KEY, token);
  return { api: new ApiClient(token, (message) => signOut(`Signed out: ${message}`)), identity };
}

/** Resolve to {api, identity} once the stored token, or one from the form, is accepted. */
export function waitForSession() {
  const form = document.getElementById("sign-in");
  const errorElement = form.querySelector(".error");

  function showForm(message) {
    errorElement.textContent = message;
    form.hidden = false;
    form.elements.token.focus();
  }

  return new Promise((resolve) => {
    async function submitToken(token) {
      try {
        resolve(await createSession(token));
        form.remove();
      } catch (error) {
        showForm(`Sign-in failed: ${error.message}`);
      }
    }

    form.onsubmit = (event) => {
      event.preventDefault();
      submitToken(form.elements.token.value.trim());
    };
    const storedToken = sessionStorage.getItem(TOKEN_KEY);
    if (storedToken) submitToken(storedToken);
    else showForm(sessionStorage.getItem(MESSAGE_KEY));
    sessionStorage.removeItem(MESSAGE_KEY);
  });
}
