// Nodes are changed in place, so that a selection, a tooltip or a screen reader outlasts a refresh.
// Names reach the page only as text nodes.

export const find = (selector) => document.querySelector(selector);

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/** Gives `parent` one child for each row of `[key, tone, ...texts]`, with the texts in the child's own children. */
export function showRows(parent, rows, create) {
  const keys = new Set(rows.map(([key]) => key));
  const kept = new Map();
  for (const child of [...parent.children]) {
    if (keys.has(child.key)) kept.set(child.key, child);
    else child.remove();
  }
  rows.forEach(([key, tone, ...texts], index) => {
    const child = kept.get(key) ?? Object.assign(create(), { key });
    child.className = tone || "";
    texts.forEach((text, place) => setText(child.children[place], text));
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
}
