// The commands that exclude, include and move slots. `slots` is the dialog's initial value, in range notation.

import { status } from "../core/cluster.js";
import { formatCount } from "../core/format.js";
import { buildReasonField, buildSlotsField } from "./fields.js";

const describeMoves = ({ moves }) => `${formatCount(moves.length, "slot")} moved`;

function buildExclusionCommand(slots, path, otherFields) {
  const modules = status.value?.partitions.flatMap((partition) => partition.modules) ?? [];
  const moduleField = { name: "module", label: "Or a whole module", options: modules };
  return {
    fields: [buildSlotsField(slots, false), moduleField, ...otherFields],
    buildMessage(values, requestId) {
      if (Boolean(values.slots) === Boolean(values.module)) throw new Error("Give either slots or a module.");
      return { path, body: JSON.stringify({ ...values, request_id: requestId }) };
    },
  };
}

export const buildExcludeCommand = (slots = "") => ({
  label: "Exclude",
  title: "Exclude slots",
  description: "Their data is not recorded until they are included again. A dump delays the exclusion.",
  isDestructive: true,
  ...buildExclusionCommand(slots, "/slots/exclude", [
    buildReasonField(true),
    { name: "applies_to_dumps", label: "Also exclude them from dumps", type: "checkbox", defaultChecked: true },
  ]),
});

export const buildIncludeCommand = (slots = "") => ({
  label: "Include",
  title: "Include slots",
  ...buildExclusionCommand(slots, "/slots/include", [buildReasonField(false)]),
});

export const buildMoveCommand = (slots = "") => ({
  label: "Move",
  title: "Move slots to another server",
  description: "The handover leaves no gap.",
  fields: [buildSlotsField(slots), { name: "target_server", label: "Target server (optional)" }],
  path: "/slots/move",
  needsController: true,
  neededCells: "any",
  describeResult: describeMoves,
});

export const REBALANCE_COMMAND = {
  label: "Rebalance",
  title: "Rebalance the slots",
  description: "Slots are spread evenly over the usable servers, with no gap.",
  path: "/slots/rebalance",
  needsController: true,
  neededCells: "all",
  describeResult: describeMoves,
};
