// The commands for servers and processes.

import { buildReasonField } from "./fields.js";

/** Without `server`, the dialog asks for it. */
const buildServerCommand = (label, server) => ({
  label,
  title: `${label} ${server ? `server ${server}` : "a server"}`,
  fields: [...(server ? [] : [{ name: "server", label: "Server", required: true }]), buildReasonField(false)],
  path: `/servers/${label.toLowerCase()}`,
  body: { server },
});

export const buildDrainCommand = (server) => ({
  ...buildServerCommand("Drain", server),
  description: "Its work moves to other servers, with no gap. A dump delays the drain.",
});

export const buildUndrainCommand = (server) => ({
  ...buildServerCommand("Undrain", server),
  description: "It returns to service. No slot moves until you rebalance.",
});

/** The PID makes the request idempotent. */
export const buildRestartCommand = ({ name, pid }) => ({
  label: "Restart",
  title: `Restart process ${name}`,
  buildMessage: () => ({ path: `/processes/${encodeURIComponent(name)}/restart`, body: JSON.stringify({ pid }) }),
  isDestructive: true,
  isIrrevocable: true,
});

export const CANCEL_RESTART_COMMAND = {
  label: "Cancel restart",
  title: "Cancel the rolling restart",
  description: "The remaining racks are not restarted.",
  path: "/restart/cancel",
};
