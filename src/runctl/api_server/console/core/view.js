// The view libraries, which index.html loads. A string in a template always becomes a text node, never markup.

import htm from "../vendor/htm/htm.module.js";

export const { render } = globalThis.preact;
export const { useLayoutEffect, useMemo, useRef, useState } = globalThis.preactHooks;
export const { computed, effect, signal } = globalThis.preactSignals;
export const html = htm.bind(globalThis.preact.h);

/** Resolve once `condition`, which reads signals, returns a true value. */
export function waitUntil(condition) {
  const { promise, resolve } = Promise.withResolvers();
  return promise.then(effect(() => void (condition() && resolve())));
}
