// Tells a crew that is looking elsewhere of a new alarm: with a sound, a notification, and a mark on the tab.

import { alarms, status } from "./cluster.js";
import { formatCause } from "./format.js";
import { healthSummary } from "./health.js";
import { computed, effect, signal } from "./view.js";

const TONE_FREQUENCIES_HZ = [880, 660, 880, 660];
const TONE_DURATION_S = 0.2;

let audioContext = null;

// A browser plays no sound until the user has interacted with the page.
export const isSoundEnabled = signal(false);
export const notificationPermission = signal(globalThis.Notification?.permission ?? "denied");

export async function requestNotificationPermission() {
  if (notificationPermission.value === "default") notificationPermission.value = await Notification.requestPermission();
}

function enableSound() {
  audioContext ??= new AudioContext();
  audioContext.resume().then(() => (isSoundEnabled.value = true));
}

export function playAlarmSound() {
  if (!audioContext) return;
  const gain = new GainNode(audioContext, { gain: 0.3 });
  gain.connect(audioContext.destination);
  TONE_FREQUENCIES_HZ.forEach((frequency, index) => {
    const oscillator = new OscillatorNode(audioContext, { frequency });
    oscillator.connect(gain);
    oscillator.start(audioContext.currentTime + index * TONE_DURATION_S);
    oscillator.stop(audioContext.currentTime + (index + 1) * TONE_DURATION_S);
  });
}

const unacknowledgedAlarms = computed(() =>
  (alarms.value ?? []).filter((alarm) => !alarm.acknowledged_by && alarm.state !== "shelved"),
);

/** Return the text of everything that needs attention, by an ID that changes when it recurs or grows. */
function collectAnnouncements() {
  const announcements = new Map(
    unacknowledgedAlarms.value.map((alarm) => [
      `${alarm.key} ${alarm.announced_time}`,
      formatCause(alarm.cause),
    ]),
  );
  if (status.isStale) announcements.set("stale", "The console has lost contact with the cluster");
  for (const dump of status.value?.open_dumps ?? []) {
    // A dump has no number until etcd records it.
    if (!dump.is_drill) announcements.set(`dump ${dump.start_tick}`, "Supernova dump in progress");
  }
  return announcements;
}

function markTab() {
  const alarmCount = unacknowledgedAlarms.value.length;
  const prefix = alarmCount && !status.isStale ? `(${alarmCount}) ` : "";
  document.title = `${prefix}${healthSummary.value.headline} · ${status.value?.name ?? "runctl"}`;
}

export function startAnnouncements() {
  if (navigator.userActivation.hasBeenActive) enableSound();
  for (const type of ["click", "keydown"]) addEventListener(type, enableSound, { capture: true });
  effect(markTab);
  computed(() => status.isStale || unacknowledgedAlarms.value.length > 0).subscribe((needsAttention) => {
    document.querySelector("link[rel=icon]").href = needsAttention ? "/console/icon-alarm.svg" : "/console/icon.svg";
  });
  let previous = new Map();
  effect(() => {
    const current = collectAnnouncements();
    const added = [...current].filter(([id]) => !previous.has(id)).map(([, text]) => text);
    previous = current;
    if (added.length) playAlarmSound();
    if (added.length && notificationPermission.peek() === "granted") {
      const title = `runctl: ${status.value?.name ?? "alarm"}`;
      // The constructor throws on Android, which must not end this effect.
      queueMicrotask(() => {
        new Notification(title, { body: added.join("\n"), requireInteraction: true }).onclick = () => focus();
      });
    }
  });
}
