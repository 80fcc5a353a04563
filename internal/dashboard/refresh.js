// Keeps the page current. The server renders everything; this script only patches the differences
// into the document, because a reload would reset the selection, the focus and the scroll positions.
"use strict";

/**
 * Returns a key for each child, which identifies it across refreshes: its id, or else its position
 * among the siblings of its type that have none.
 * @param {Element} parent
 * @returns {Map<string, ChildNode>}
 */
function indexChildren(parent) {
  /** @type {Map<string, ChildNode>} */
  const childrenByKey = new Map();
  /** @type {Map<string, number>} */
  const countByPrefix = new Map();
  for (const child of parent.childNodes) {
    const prefix = `${child.nodeName}#${child instanceof Element ? child.id : ""}`;
    const count = countByPrefix.get(prefix) ?? 0;
    countByPrefix.set(prefix, count + 1);
    childrenByKey.set(`${prefix}#${String(count)}`, child);
  }
  return childrenByKey;
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchAttributes(current, next) {
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchChildren(current, next) {
  const currentChildren = indexChildren(current);
  const nextChildren = indexChildren(next);
  for (const [key, child] of currentChildren) {
    if (!nextChildren.has(key)) child.remove();
  }
  let cursor = current.firstChild;
  for (const [key, nextChild] of nextChildren) {
    const child = currentChildren.get(key) ?? nextChild;
    if (child !== nextChild) patchNode(child, nextChild);
    // Moving an element takes its focus. The siblings before it are moved instead, in later iterations.
    if (child === cursor || child.contains(document.activeElement)) cursor = child.nextSibling;
    else current.insertBefore(child, cursor);
  }
}

/**
 * @param {Node} current
 * @param {Node} next
 */
function patchNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (!(current instanceof Element && next instanceof Element)) {
    current.nodeValue = next.nodeValue;
    return;
  }
  // The whole section pauses, so that a selected root stays beside its own slot.
  const selection = getSelection();
  if (current.localName === "section" && selection?.type === "Range" && selection.containsNode(current, true)) {
    current.classList.add("paused");
    return;
  }
  patchAttributes(current, next);
  patchChildren(current, next);
}

/** @returns {Promise<HTMLElement>} */
async function fetchBody() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(Number(document.body.dataset.timeoutMs)) });
  const { body } = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok || body.dataset.refreshMs === undefined) {
    throw new Error(`status=${String(response.status)}, expected 200 with the dashboard's page`);
  }
  return body;
}

/** @param {HTMLElement} next */
function patchBody(next) {
  const { refreshMs } = document.body.dataset;
  const pageTime = document.getElementById("page-time")?.cloneNode(true);
  patchNode(document.body, next);
  // A paused result is still the previous answer, so it keeps that answer's time and needs another refresh.
  if (pageTime && document.querySelector(".paused")) {
    document.body.dataset.refreshMs = refreshMs;
    document.getElementById("page-time")?.replaceWith(pageTime);
  }
}

async function refreshPage() {
  try {
    patchBody(await fetchBody());
  } catch {
    document.body.classList.add("stale");
  }
  scheduleRefresh();
}

function scheduleRefresh() {
  const intervalMs = Number(document.body.dataset.refreshMs);
  if (intervalMs > 0) setTimeout(() => void refreshPage(), intervalMs);
}

scheduleRefresh();
