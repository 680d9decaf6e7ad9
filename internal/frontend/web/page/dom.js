// Elements are built from nodes and text, never from markup, so users' text stays text.

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node|string)} children
 */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Replaces only the children that differ, so that a selection of text survives a
 * refresh, and a screen reader does not repeat itself.
 * @param {Element} parent
 * @param {...(Node|string)} children
 */
export function fill(parent, ...children) {
  const old = [...parent.childNodes];
  children.forEach((child, i) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (i >= old.length) parent.append(node);
    else if (!old[i].isEqualNode(node)) old[i].replaceWith(node);
  });
  for (const node of old.slice(children.length)) node.remove();
}
