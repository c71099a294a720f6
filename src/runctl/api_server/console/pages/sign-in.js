// The sign-in form.

import { Button } from "../components/basic.js";
import { signIn, signInState, signOut } from "../core/session.js";
import { html } from "../core/view.js";

const focusElement = (element) => element?.focus();

function submitToken(event) {
  event.preventDefault();
  signIn(event.currentTarget.elements.token.value.trim());
}

export function SignInPage() {
  const { isConnecting, message } = signInState.value;
  const progress = html`
    <p>Connecting… This page keeps trying by itself.</p>
    <${Button} onClick=${() => signOut()}>Use another token<//>
  `;
  const inputs = html`
    <label>Token <input name="token" type="password" autocomplete="off" required ref=${focusElement} /></label>
    <button class="primary">Sign in</button>
    <p class="muted">An expert creates your token with <code>runctl token create NAME --role operator</code>.</p>
    <p class="muted">A <code>viewer</code> token is read-only. The token is kept until this tab is closed.</p>
  `;
  return html`
    <form id="sign-in" class="panel" onSubmit=${submitToken}>
      <h1>runctl shift console</h1>
      ${isConnecting ? progress : inputs}
      <p class="error" role="alert">${message}</p>
    </form>
  `;
}
