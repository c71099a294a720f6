// The dialog that asks for a command's values and for confirmation.

import { Button, Loading } from "../components/basic.js";
import { loadSessionValue, saveSessionValue } from "../core/session.js";
import { html, useLayoutEffect, useRef, useState } from "../core/view.js";
import { openCommand } from "./button.js";
import { Field, readValues } from "./fields.js";
import { RequestActions, RequestOutcome, dialogRequest } from "./pending.js";
import { ERROR_PHASES, startRequest } from "./request.js";

const closeDialog = () => (openCommand.value = null);

addEventListener("hashchange", closeDialog);

/** The focus starts in the first field, or else on Cancel, and returns to the button that opened the dialog. */
function Modal({ title, children }) {
  const dialogRef = useRef();
  useLayoutEffect(() => {
    const dialog = dialogRef.current;
    dialog.showModal();
    dialog.onclose = closeDialog;
    return () => {
      dialog.onclose = null;
      dialog.close();
    };
  }, []);
  return html`<dialog ref=${dialogRef} aria-label=${title}>
    <h1>${title}</h1>
    ${children}
  </dialog>`;
}

/** A request that is still pending moves to the list of pending commands. */
function releaseRequest() {
  if (ERROR_PHASES.includes(dialogRequest.peek()?.state.peek().phase)) dialogRequest.peek().dismiss();
  dialogRequest.value = null;
}

function CommandForm({ initialCommand }) {
  const [command, setCommand] = useState(initialCommand);
  const [inputError, setInputError] = useState("");
  const { title, description, label, fields = [] } = command;
  const draftName = `draft.${title}`;
  const [draft] = useState(() => loadSessionValue(draftName));
  const request = dialogRequest.value;
  const phase = request?.state.value.phase;
  const discardDraft = () => saveSessionValue(draftName, null);

  useLayoutEffect(() => {
    if (phase === "done" || phase === "abandoned") closeDialog();
    if (ERROR_PHASES.includes(phase)) command.rebuild?.().then(setCommand);
  }, [request, phase]);
  useLayoutEffect(() => releaseRequest, []);

  function saveDraft({ currentTarget: form }) {
    const names = fields.filter((field) => field.keepsDraft).map((field) => field.name);
    saveSessionValue(draftName, Object.fromEntries(names.map((name) => [name, form.elements[name].value])));
  }

  function cancelCommand() {
    discardDraft();
    closeDialog();
  }

  function submitForm(event) {
    event.preventDefault();
    if (request?.isPending) return;
    releaseRequest();
    setInputError("");
    try {
      const values = readValues(fields, event.currentTarget);
      dialogRequest.value = startRequest({ ...command, onSuccess: discardDraft }, values);
    } catch (error) {
      setInputError(error.message);
    }
  }

  const buttons = request?.isPending
    ? html`<${RequestActions} request=${request} /><${Button} data-command onClick=${closeDialog}>Close<//>`
    : html`
        <${Button} data-command onClick=${cancelCommand}>Cancel<//>
        <button data-command class=${command.isDestructive ? "destructive" : "primary"}>${label}</button>
      `;
  return html`
    <${Modal} title=${`${title}?`}>
      ${description && html`<p class="user-text">${description}</p>`}
      <form onSubmit=${submitForm} onInput=${saveDraft}>
        <fieldset disabled=${request?.isPending}>
          ${fields.map((field) => html`<${Field} key=${field.name} field=${field} draft=${draft?.[field.name]} />`)}
        </fieldset>
        <div role="alert">
          ${inputError && html`<p class="error">${inputError}</p>`}
          ${request && html`<${RequestOutcome} request=${request} />`}
        </div>
        <div class="row trailing">${buttons}</div>
      </form>
    <//>
  `;
}

/** `rebuildForm` reads the missing resource, so this renders again when it has loaded. */
function LoadingForm({ command }) {
  const form = command.rebuildForm();
  useLayoutEffect(() => {
    if (!form.rebuildForm) openCommand.value = { ...command, ...form };
  });
  return html`
    <${Modal} title=${`${command.title}?`}>
      <${Loading} />
      <div class="row trailing"><${Button} data-command onClick=${closeDialog}>Cancel<//></div>
    <//>
  `;
}

export function CommandDialog() {
  const command = openCommand.value;
  if (command?.rebuildForm) return html`<${LoadingForm} command=${command} />`;
  return command && html`<${CommandForm} key=${command} initialCommand=${command} />`;
}
