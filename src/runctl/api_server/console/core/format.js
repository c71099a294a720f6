// Formatting of values. Times are milliseconds since the Unix epoch or ISO 8601 strings, and are shown in UTC.

const TICKS_PER_MS = 62_500;
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
const MAX_SLOT_COUNT = 20_000;
export const MISSING_VALUE = "–";

export const sumValues = (values) => values.reduce((sum, value) => sum + Number(value), 0);

/** The result is rounded to a double, so it is for display only. */
export const convertTicksToMs = (ticks) => Number(ticks) / TICKS_PER_MS;
export const convertMsToTicks = (durationMs) => BigInt(Math.round(durationMs)) * BigInt(TICKS_PER_MS);

// Detector time minus UTC.
let utcOffsetMs = 0;

export const setUtcOffset = (offsetS) => (utcOffsetMs = 1000 * offsetS);
export const convertTickToTime = (tick) => convertTicksToMs(tick) - utcOffsetMs;
export const convertTimeToTick = (timeMs) => convertMsToTicks(timeMs + utcOffsetMs);

export const formatTime = (time) => new Date(time).toISOString().slice(11, 19);
export const formatDateTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatNumber = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });
export const removeColorCodes = (text) => text.replace(/\x1b\[[0-9;:]*[mK]/g, "");
export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
export const formatSeconds = (seconds) => (seconds == null ? MISSING_VALUE : `${seconds.toFixed(1)} s`);
export const formatRate = (bytesPerS) => (bytesPerS == null ? MISSING_VALUE : `${formatBytes(bytesPerS)}/s`);
export const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export function formatBytes(byteCount) {
  const unitIndex = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((Math.round(byteCount) / 1000 ** unitIndex).toPrecision(3))} ${BYTE_UNITS[unitIndex]}`;
}

export function formatDuration(durationS) {
  if (durationS == null) return MISSING_VALUE;
  const seconds = Math.max(0, Math.floor(durationS));
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  if (seconds < 86400) return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
  return `${Math.floor(seconds / 86400)} d ${Math.floor(seconds / 3600) % 24} h`;
}

/** Format a tick count summed over slots. A nonzero count is never rounded to zero. */
export function formatSlotTime(tickCount) {
  const seconds = convertTicksToMs(tickCount) / 1000;
  return seconds ? `${formatNumber(seconds)} slot-s` : "none";
}

/** Return `slots` in range notation, for example "0-3,7". */
export function formatSlots(slots) {
  const ranges = [];
  for (const slot of [...new Set(slots)].sort((left, right) => left - right)) {
    if (ranges.at(-1)?.last === slot - 1) ranges.at(-1).last = slot;
    else ranges.push({ first: slot, last: slot });
  }
  return ranges.map(({ first, last }) => (first === last ? first : `${first}-${last}`)).join(",");
}

/** Return `cause` as a sentence in which a count replaces each long list of slots, which would displace the reason. */
export function formatCause(cause) {
  const countSlots = (ranges) =>
    ranges.split(",").reduce((count, range) => count + (range.split("-").at(-1) - range.split("-")[0] + 1), 0);
  return capitalizeText(
    cause.replace(/slots ((?:[0-9-]+,){4,}[0-9-]+)/g, (_, ranges) => `${countSlots(ranges)} slots`),
  );
}

/** Return the slots of `text`, which is in range notation. */
export function parseSlots(text) {
  const ranges = text.split(",").map((part) => {
    const [, first, last = first] = /^\s*([0-9]{1,10})\s*(?:-\s*([0-9]{1,10})\s*)?$/.exec(part) ?? [];
    if (!first || last - first < 0) throw new Error(`“${part.trim()}” is not a slot number or a range such as 0-3`);
    return { first: Number(first), length: last - first + 1 };
  });
  if (sumValues(ranges.map((range) => range.length)) > MAX_SLOT_COUNT) {
    throw new Error(`there are more than ${MAX_SLOT_COUNT} slots in these ranges`);
  }
  return ranges.flatMap(({ first, length }) => Array.from({ length }, (_, index) => first + index));
}

export const formatDumpName = (dump) => `${dump.is_drill ? "drill" : "dump"} ${dump.number ?? "(not numbered yet)"}`;

/** Return, for example, "pedestal run of 5 min 0 s with raw data". */
export function formatRunSettings({ run_type: runType, duration_s: durationS, is_raw: isRaw }) {
  return `${runType} run${durationS ? ` of ${formatDuration(durationS)}` : ""}${isRaw ? " with raw data" : ""}`;
}

/** Return one line KEY=VALUE for each of a run's parameters, as `--parameter` takes them. */
export function formatAssignments(parameters = {}) {
  const formatEntry = ([key, value]) => `${key}=${typeof value === "string" ? value : JSON.stringify(value)}`;
  return Object.entries(parameters).map(formatEntry).join("\n");
}
