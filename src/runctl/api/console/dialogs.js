// Modal dialogs, and the confirmation of commands.

import { createElement } from "./dom.js";
import { capitalizeText } from "./format.js";
import { createButton, createTrailingGroup, formatRemedy } from "./widgets.js";

function openDialog(title, ...content) {
  const dialog = createElement("dialog", { "aria-label": title }, createElement("h1", {}, title), content);
  dialog.onclose = () => dialog.open || dialog.remove();
  showDialog(dialog);
  return dialog;
}

function showDialog(dialog) {
  if (dialog.open) return;
  document.body.append(dialog);
  dialog.showModal();
}

export function showInformation(title, ...content) {
  const dialog = openDialog(title, content, createTrailingGroup(createButton("Close", () => dialog.close())));
}

export function createInput(label, name, attributes = {}, tag = "input") {
  return createElement("label", {}, label, createElement(tag, { name, autocomplete: "off", ...attributes }));
}

/**
 * Ask for confirmation, then post `buildBody(formValues)` to `path` with a request ID in the field `idField`.
 * After an unknown outcome the body is frozen, so a retry cannot apply the command twice.
 * With `isConfirmed`, the command is sent at once, and the dialog stays only if it fails.
 */
export function confirmCommand(state, command) {
  const { title, description, inputs, label, path, buildBody, idField = "request_id" } = command;
  const fieldset = createElement("fieldset", {}, inputs);
  const errorElement = createElement("p", { class: "error", role: "alert" });
  const submitButton = createElement("button", { class: command.isDestructive ? "destructive" : "primary" }, label);
  const cancelButton = createButton("Cancel", () => dialog.close());
  const form = createElement("form", {}, fieldset, errorElement, createTrailingGroup(cancelButton, submitButton));
  const dialog = openDialog(title, description && createElement("p", {}, description), form);
  let body = null;
  let isOutcomeUnknown = false;

  function showFailure(error) {
    isOutcomeUnknown = error.kind === "outcome_unknown" || (isOutcomeUnknown && error.kind === "unavailable");
    const message = isOutcomeUnknown
      ? `The outcome is unknown: ${error.message}. Retry is safe: it repeats request ID ${body[idField]}.`
      : `Nothing changed: ${error.message}`;
    errorElement.replaceChildren(...formatRemedy(message));
    if (!isOutcomeUnknown) body = null;
    fieldset.disabled = isOutcomeUnknown;
    submitButton.disabled = false;
    submitButton.textContent = isOutcomeUnknown ? "Retry" : label;
    // The user may have closed it while the request was in flight.
    showDialog(dialog);
  }

  form.onsubmit = async (event) => {
    event.preventDefault();
    body ??= { ...buildBody(Object.fromEntries(new FormData(form))), [idField]: crypto.randomUUID() };
    fieldset.disabled = submitButton.disabled = true;
    submitButton.textContent = "Sending…";
    cancelButton.textContent = "Close";
    try {
      const { warnings = [], disposition = "accepted" } = await state.api.post(path, body);
      dialog.close();
      if (disposition === "muted") warnings.push("no dump was started, because alerts from this token are muted");
      if (warnings.length) {
        showInformation("Warning", warnings.map((text) => createElement("p", {}, formatRemedy(capitalizeText(text)))));
      }
    } catch (error) {
      showFailure(error);
    }
    state.requestRefresh();
  };
  if (command.isConfirmed) form.requestSubmit();
}
