// The inputs of command dialogs. A field has the `name` that the API knows, the `label` that the user sees, an optional
// `parse` function, and attributes of its element. The text of a field with `keepsDraft` survives a closed dialog.

import { parseSlots } from "../core/format.js";
import { html } from "../core/view.js";

export const buildReasonField = (required) => ({
  name: "reason",
  label: required ? "Reason" : "Reason (optional)",
  required,
  maxlength: 1000,
  keepsDraft: true,
});

export const buildSlotsField = (defaultValue, required = true) => ({
  name: "slots",
  label: "Slots",
  placeholder: "0-3,7",
  defaultValue,
  required,
  parse: parseSlots,
});

export function Field({ field, draft }) {
  const { label, parse, keepsDraft, options, tag = options ? "select" : "input", ...attributes } = field;
  const renderOption = (option) => html`<option defaultSelected=${option === field.defaultValue}>${option}</option>`;
  return html`
    <label>
      ${label}
      <${tag} autocomplete="off" ...${attributes} defaultValue=${draft ?? attributes.defaultValue}>
        ${options && ["", ...options].map(renderOption)}
      <//>
    </label>
  `;
}

function readValue(field, element) {
  if (field.type === "checkbox") return element.checked;
  if (field.type === "file") return element.files[0];
  const text = element.value.trim();
  if (!text && field.required) throw new Error("must not be blank");
  if (!text) return undefined;
  return field.parse?.(text) ?? (field.keepsDraft ? element.value : text);
}

/** Return the values of `fields` in `form` by name. An empty field is undefined, so the API's default applies. */
export function readValues(fields, form) {
  const readEntry = (field) => {
    try {
      return [field.name, readValue(field, form.elements[field.name])];
    } catch (error) {
      throw new Error(`${field.label}: ${error.message}`);
    }
  };
  return Object.fromEntries(fields.map(readEntry));
}
