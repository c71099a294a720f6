// The entry point: signs in, then renders the banner and the page that the address names.

import { CommandDialog } from "./commands/dialog.js";
import { PendingRequests } from "./commands/pending.js";
import { startAnnouncements } from "./core/announcements.js";
import { ignoreRepeatedClicks } from "./core/click-guard.js";
import { followCluster } from "./core/cluster.js";
import { identity, resumeSession } from "./core/session.js";
import { html, render, waitUntil } from "./core/view.js";
import { CurrentPage, Navigation } from "./pages/index.js";
import { SignInPage } from "./pages/sign-in.js";
import { Banner } from "./panels/banner.js";
import { Footer, Header } from "./panels/connection.js";

function Console() {
  return html`
    <${Header} />
    <div class="pinned"><${Banner} /><${Navigation} /></div>
    <${CurrentPage} />
    <${Footer} />
    <${PendingRequests} />
    <${CommandDialog} />
  `;
}

const rootElement = document.getElementById("console");
ignoreRepeatedClicks();
resumeSession();
render(html`<${SignInPage} />`, rootElement);
await waitUntil(() => identity.value);
await followCluster();
startAnnouncements();
render(html`<${Console} />`, rootElement);
