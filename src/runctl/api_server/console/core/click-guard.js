// Makes a double click one action, even if its first click has put another button under the pointer.

const REPEAT_INTERVAL_MS = 600;
const REPEAT_DISTANCE_PX = 8;

export function ignoreRepeatedClicks() {
  let previous = null;

  function filterClick(event) {
    // A click from the keyboard has no position, and its target keeps its meaning.
    if (event.detail === 0) return;
    const isRepeat =
      previous &&
      event.timeStamp - previous.timeStamp < REPEAT_INTERVAL_MS &&
      Math.hypot(event.clientX - previous.clientX, event.clientY - previous.clientY) < REPEAT_DISTANCE_PX;
    if (isRepeat) {
      event.preventDefault();
      event.stopPropagation();
    } else {
      previous = event.target.closest("button[data-command]") && event;
    }
  }

  addEventListener("click", filterClick, { capture: true });
  // A held Enter key would open a dialog and then confirm it.
  addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && !event.target.matches("textarea")) event.preventDefault();
  });
}
