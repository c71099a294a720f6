// Runs, changes of slot owners, and lost data on one time axis.

import { createElement, createSvgElement } from "../dom.js";
import {
  convertTicksToMs, formatCause, formatDateTime, formatIdentifier, formatSlots, formatTime,
} from "../format.js";
import { EVENT_LIMIT } from "../state.js";
import { createButton, createHeading, createPlaceholder } from "../widgets.js";

const WINDOWS_MS = { "15 min": 900_000, "1 h": 3_600_000, "8 h": 28_800_000 };
const MIN_BAR_WIDTH_PERCENT = 0.3;

function listRunIntervals(state) {
  return (state.runs.value ?? []).map((run) => ({
    startMs: convertTicksToMs(run.start_tick),
    endMs: run.stop_tick ? convertTicksToMs(run.stop_tick) : Infinity,
    severity: "neutral",
    text: `Run ${run.number} (${run.partition})`,
  }));
}

function listMoveIntervals(state) {
  const events = (state.events.value ?? []).filter((event) => event.kind === "slots_moved");
  return events.map((event) => ({
    startMs: Date.parse(event.time),
    endMs: Date.parse(event.time),
    severity: "notice",
    text: event.message,
  }));
}

/** Merge the overlapping losses that have the same reason, so that one fault is one entry. */
function listLossIntervals(state) {
  const groups = [];
  const gaps = (state.losses.value ?? []).toSorted((left, right) => Number(left.start_tick) - Number(right.start_tick));
  for (const gap of gaps) {
    const [startMs, endMs] = [gap.start_tick, gap.end_tick].map(convertTicksToMs);
    const group = groups.findLast((candidate) => candidate.reason === gap.reason);
    if (group && startMs <= group.endMs) {
      group.endMs = Math.max(group.endMs, endMs);
      group.slots.push(gap.slot);
    } else {
      groups.push({ startMs, endMs, reason: gap.reason, slots: [gap.slot] });
    }
  }
  return groups.map(({ startMs, endMs, reason, slots }) => ({
    startMs,
    endMs,
    severity: "critical",
    text: `data lost until ${formatTime(endMs)} (${formatIdentifier(reason)}) in slots ${formatSlots(slots)}`,
  }));
}

function createLane(label, intervals, startMs, windowMs) {
  const computePercent = (timeMs) => Math.min(100, Math.max(0, (100 * (timeMs - startMs)) / windowMs));
  const createBar = (interval) => {
    const left = Math.min(computePercent(interval.startMs), 100 - MIN_BAR_WIDTH_PERCENT);
    const width = Math.max(MIN_BAR_WIDTH_PERCENT, computePercent(interval.endMs) - left);
    const attributes = { class: interval.severity, x: `${left}%`, width: `${width}%`, height: "100%", rx: 2 };
    return createSvgElement("rect", attributes, createSvgElement("title", {}, interval.text));
  };
  return [createElement("span", {}, label), createSvgElement("svg", { "aria-label": label }, intervals.map(createBar))];
}

function createEntry({ startMs, severity, text }) {
  const time = createElement("time", {}, formatTime(startMs));
  return createElement("li", { class: severity, title: text }, time, formatCause(text));
}

export function renderTimeline(state) {
  const windowMs = state.timelineWindowMs;
  const startMs = state.presentTimeMs - windowMs;
  const [runs, moves, losses] = [listRunIntervals, listMoveIntervals, listLossIntervals].map((listIntervals) =>
    listIntervals(state).filter((interval) => interval.endMs >= startMs),
  );
  const entries = [...moves, ...losses].sort((left, right) => right.startMs - left.startMs);
  const events = state.events.value ?? [];
  const isTruncated = events.length === EVENT_LIMIT && Date.parse(events[0].time) > startMs;
  const isLoaded = state.events.value !== null && state.losses.value !== null;
  const windowButtons = Object.entries(WINDOWS_MS).map(([label, value]) =>
    createButton(label, () => state.setTimelineWindow(value), { "aria-pressed": String(value === windowMs) }),
  );
  const lanes = { Runs: runs, "Slot moves": moves, "Lost data": losses };
  const timeLabels = [0, 1, 2, 3].map((index) => formatTime(startMs + (index * windowMs) / 3));
  return [
    createHeading("Failovers and gaps", [state.events, state.losses], windowButtons),
    createElement(
      "div",
      { class: "lanes" },
      Object.entries(lanes).map(([label, intervals]) => createLane(label, intervals, startMs, windowMs)),
      createElement("div", { class: "x-axis" }, timeLabels.map((label) => createElement("span", {}, label))),
    ),
    entries.length
      ? createElement("ul", { class: "scrollable" }, entries.map(createEntry))
      : createPlaceholder(isLoaded ? "No slot moved and no loss is recorded in this period." : "Loading…"),
    isTruncated && createPlaceholder(`Slot moves before ${formatDateTime(events[0].time)} are not shown.`),
  ];
}
