// Saves an archive file on the user's computer, after checking its SHA-256.

import { Button } from "../components/basic.js";
import { api, buildPath } from "../core/api.js";
import { formatBytes } from "../core/format.js";
import { html, useLayoutEffect, useState } from "../core/view.js";

const REQUEST_BYTES = 8 * 2 ** 20;
const REQUEST_TIMEOUT_MS = 120_000;
// A browser computes a SHA-256 only of one buffer, whose size is limited to just below 2 GiB.
const MAX_FILE_BYTES = 2.1e9;

async function fetchFile({ name, size_bytes: sizeBytes, sha256 }, signal, onProgress) {
  const remedy = `run \`runctl download ${name} --output DIR\``;
  if (sizeBytes > MAX_FILE_BYTES) throw new Error(`a browser is limited to ${formatBytes(MAX_FILE_BYTES)}; ${remedy}`);
  const content = new Uint8Array(sizeBytes);
  for (let offset = 0; offset < sizeBytes; offset += REQUEST_BYTES) {
    onProgress(offset / sizeBytes);
    const path = buildPath(`/files/${encodeURIComponent(name)}/content`, { offset, length: REQUEST_BYTES });
    content.set(new Uint8Array(await api.get(path, { signal, timeoutMs: REQUEST_TIMEOUT_MS })), offset);
  }
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", content));
  const actual = Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  if (actual !== sha256) throw new Error(`it does not match its SHA-256; to try every copy, ${remedy}`);
  return new Blob([content]);
}

function saveBlob(blob, name) {
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(blob), download: name });
  link.click();
  URL.revokeObjectURL(link.href);
}

/** Leaving the page ends the download. */
export function DownloadButton({ file }) {
  const [{ progress, error }, setState] = useState({});
  const [abortController] = useState(() => new AbortController());
  useLayoutEffect(() => () => abortController.abort(), []);

  async function startDownload() {
    try {
      saveBlob(await fetchFile(file, abortController.signal, (fraction) => setState({ progress: fraction })), file.name);
      setState({});
    } catch (failure) {
      setState({ error: failure });
    }
  }

  const isRunning = progress !== undefined;
  return html`
    <${Button} isDisabled=${isRunning} onClick=${startDownload}>Download<//>
    ${isRunning && html`<progress value=${progress} aria-label="Progress of the download" />`}
    ${error && html`<p class="error">Not downloaded: ${error.message}</p>`}
  `;
}
