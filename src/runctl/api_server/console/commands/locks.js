// The commands of a partition's control lock.

import { getResource } from "../core/resource.js";
import { buildReasonField } from "./fields.js";

export const getLocks = () => getResource("/locks", 2000);

/** `holder` is undefined until the locks are loaded. */
export const findLock = (partition) => getLocks().value?.find((lock) => lock.partition === partition) ?? { partition };

export const buildTakeLockCommand = (partition) => ({
  label: "Take lock",
  title: `Take the control lock of partition ${partition}`,
  path: "/locks/acquire",
  body: { partition },
  isImmediate: true,
});

export const buildReleaseLockCommand = (partition) => ({
  label: "Release lock",
  title: `Release the control lock of partition ${partition}`,
  path: "/locks/release",
  body: { partition },
  isImmediate: true,
});

export const buildTakeoverCommand = ({ partition, holder }) => ({
  label: "Take over",
  title: `Take over the control lock of partition ${partition}`,
  description: `${holder ?? "Nobody"} holds it. The event log records the takeover and your reason.`,
  fields: [buildReasonField(true)],
  path: "/locks/acquire",
  body: { partition, force: Boolean(holder), expected_holder: holder },
  isDestructive: true,
  async rebuild() {
    await getLocks().refresh();
    return buildTakeoverCommand(findLock(partition));
  },
});
