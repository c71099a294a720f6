// Keeps the rows of a list in place while the user points at it or has selected text in it.

import { useRef, useState } from "../core/view.js";

// A pointer that has rested for this long no longer holds a list.
const POINTER_IDLE_TIMEOUT_MS = 10_000;

function isInUse(element, pointerTime) {
  const selection = getSelection();
  return (
    performance.now() - pointerTime < POINTER_IDLE_TIMEOUT_MS ||
    (!selection.isCollapsed && element.contains(selection.anchorNode))
  );
}

/**
 * Return the `entries` to show, each with its `key`, `row` and `isRemoved`; the new entries that are `withheld`; and
 * the `attributes` of the list's element. Held rows still get their new values. A change of `view` ends a hold.
 */
export function useStableRows(rows, getKey, view = "") {
  const elementRef = useRef();
  const shown = useRef({ entries: [], view, pointerTime: -Infinity }).current;
  const [, setLeaveTime] = useState();
  const current = new Map(rows.map((row) => [getKey(row), { key: getKey(row), row, isRemoved: false }]));
  const element = elementRef.current;
  const isHeld = element && shown.entries.length > 0 && shown.view === view && isInUse(element, shown.pointerTime);
  shown.view = view;
  shown.entries = isHeld
    ? shown.entries.map((entry) => current.get(entry.key) ?? { ...entry, isRemoved: true })
    : [...current.values()];
  for (const { key } of shown.entries) current.delete(key);
  const attributes = {
    ref: elementRef,
    onPointerMove: () => (shown.pointerTime = performance.now()),
    onPointerDown: () => (shown.pointerTime = performance.now()),
    onPointerLeave() {
      shown.pointerTime = -Infinity;
      setLeaveTime(performance.now());
    },
  };
  return { entries: shown.entries, withheld: [...current.values()], attributes };
}
