// The output of one process, followed live.

import { createElement } from "../dom.js";
import { createHeading, createPlaceholder } from "../widgets.js";

function createProcessSelector(state) {
  const createOption = ({ name, state: processState }) =>
    createElement(
      "option",
      { value: name, "data-key": name, selected: name === state.logProcessName },
      processState === "running" ? name : `${name} (${processState})`,
    );
  const groups = [...Map.groupBy(state.processes.value ?? [], (process) => process.kind)];
  return createElement(
    "select",
    { "aria-label": "Process", onchange: (event) => state.selectLogProcess(event.target.value) },
    createElement("option", { value: "" }, "Select a process"),
    groups.map(([kind, processes]) => createElement("optgroup", { label: kind }, processes.map(createOption))),
  );
}

export function renderLogs(state) {
  const text = state.log?.value?.text;
  return [
    createHeading("Output", [state.log ?? state.processes], createProcessSelector(state)),
    text
      ? createElement("div", { class: "scrollable log" }, createElement("pre", {}, text))
      : createPlaceholder(state.log ? "No output yet." : "No process is selected."),
  ];
}
