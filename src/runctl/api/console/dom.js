// Building and updating elements. A string child always becomes a text node, so data is never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const HANDLER_NAMES = ["onclick", "onchange"];

function filterChildren(children) {
  return children.flat(Infinity).filter((child) => ![null, undefined, false, ""].includes(child));
}

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (HANDLER_NAMES.includes(name)) element[name] = value;
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...filterChildren(children));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Make the children of `parent` equal to `children`, reusing nodes so that focus, selection and scrolling persist. */
export function updateChildren(parent, ...children) {
  const newNodes = filterChildren(children);
  newNodes.forEach((newNode, index) => {
    const oldNode = parent.childNodes[index];
    if (!oldNode) parent.append(newNode);
    else if (oldNode.nodeName !== newNode.nodeName || oldNode.dataset?.key !== newNode.dataset?.key) {
      oldNode.replaceWith(newNode);
    } else if (oldNode instanceof Element) updateElement(oldNode, newNode);
    else if (oldNode.data !== newNode.data) oldNode.data = newNode.data;
  });
  while (parent.childNodes.length > newNodes.length) parent.lastChild.remove();
}

function updateElement(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
  for (const name of HANDLER_NAMES) target[name] = source[name];
  updateChildren(target, [...source.childNodes]);
}
