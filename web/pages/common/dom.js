// Builds and updates elements. A string only ever becomes a text node or an
// attribute's value, so no text can turn into markup.

/** h("a.button", {href}, "Vote") makes an element. Arrays are flattened, and false, null and "" left out. */
export function h(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length > 0) element.className = classes.join(" ");
  const attributes = contents[0]?.constructor === Object ? contents.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (name.startsWith("--")) element.style.setProperty(name, value);
    else if (isShown(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...nodesOf(contents));
  return element;
}

function isShown(value) {
  return value !== false && value !== null && value !== undefined && value !== "";
}

function nodesOf(contents) {
  const toNode = (item) => (item instanceof Node ? item : document.createTextNode(item));
  return contents.flat(Infinity).filter(isShown).map(toNode);
}

/** Sets a stranger's text apart, so that it cannot reverse the direction of ours. */
export function quoted(text) {
  return h("bdi", text);
}

/** Replaces an element's contents. */
export function fill(parent, ...contents) {
  parent.replaceChildren(...nodesOf(contents));
}

/**
 * Like fill, but touches only what differs, so that live figures do not disturb
 * the focus, a selection or a screen reader's place. Of the handlers it carries
 * over only onclick.
 */
export function patch(parent, ...contents) {
  const wanted = nodesOf(contents);
  wanted.forEach((next, i) => {
    const present = parent.childNodes[i];
    if (!present) parent.append(next);
    else if (!isSameThing(present, next)) present.replaceWith(next);
    else if (next instanceof Element) patchElement(present, next);
    else if (present.data !== next.data) present.data = next.data;
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

// A link is never reused for another target, nor a button for another's work: the focus would move unannounced.
function isSameThing(a, b) {
  return a.nodeName === b.nodeName && a.href === b.href && (a.nodeName !== "BUTTON" || a.id === b.id);
}

function patchElement(present, next) {
  for (const name of present.getAttributeNames()) {
    if (!next.hasAttribute(name)) present.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (present.getAttribute(name) === value) continue;
    if (name === "style") present.style.cssText = value; // the security policy forbids the attribute
    else present.setAttribute(name, value);
  }
  present.onclick = next.onclick;
  patch(present, [...next.childNodes]);
}

/** A list of [term, value] pairs. */
export function facts(...pairs) {
  return h("dl.facts", pairs.filter(Boolean).map(([term, value]) => h("div", h("dt", term), h("dd", value))));
}

/** A message with a tone: "good", "warn", "bad" or "busy". */
export function notice(tone, title, ...text) {
  return h(`div.notice.${tone}`, h("div", h("strong", title), text.length > 0 && h("div", text)));
}

/** Hex digits in groups for the eye, which copy as one word. */
export function digits(hex) {
  return h("code.digits", hex.match(/.{1,8}/g).map((group) => h("span", group)));
}

export function download(name, type, text) {
  const href = URL.createObjectURL(new Blob([text], { type }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
