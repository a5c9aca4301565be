// Builds elements. Strings only ever become text, so SQL and data cannot become markup.

const tips = new WeakMap();

/** `html("a.brand", { href }, ...children)`. Null and false children are left out. */
export const html = (selector, ...rest) => build("http://www.w3.org/1999/xhtml", selector, rest);
export const svg = (selector, ...rest) => build("http://www.w3.org/2000/svg", selector, rest);

function build(namespace, selector, rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag);
  element.classList.add(...classes);
  const { style = {}, tip, ...attributes } = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  if (tip) tips.set(element, tip);
  return fill(element, rest);
}

export function fill(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement.id;
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child != null));
  // Or each refresh would take the keyboard's place away.
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
  return element;
}

/** An element's `tip` makes the contents from the pointer's event. */
export function showTip(event) {
  let owner = event.target;
  while (owner && !tips.has(owner)) owner = owner.parentNode;
  const tip = document.getElementById("tip");
  const contents = owner && tips.get(owner)(event, owner);
  tip.hidden = !contents;
  if (!contents) return;
  fill(tip, contents);
  const beside = (at, size, room) => Math.max(0, at + size + 28 > room ? at - size - 14 : at + 14);
  tip.style.left = `${beside(event.clientX, tip.offsetWidth, innerWidth)}px`;
  tip.style.top = `${beside(event.clientY, tip.offsetHeight, innerHeight)}px`;
}

export const percent = (part) => `${(part * 100).toFixed(3)}%`;

export const card = (title, aside, ...body) =>
  html("section.card", html("div.card-head", html("h2", title), html("div.aside", aside)), body);

export const figure = (label, value, note, tone = "plain") =>
  html(`div.figure.${tone}`, html("span", label), html("strong", value), note && html("small", note));

export const facts = (pairs) =>
  html(
    "dl",
    pairs.filter(Boolean).map(([name, value]) => [html("dt", name), html("dd", value)]),
  );

export const key = (kind, label) => html("span.key", html(`i.${kind}`), label);

/** One of several `labels`, by its key. */
export function choices(name, labels, chosen, choose) {
  const radio = (key) => ({ type: "radio", name, checked: key === chosen, onchange: () => choose(key) });
  return html(
    "div.choices",
    Object.entries(labels).map(([key, label]) => html("label", html("input", radio(key)), label)),
  );
}

/** A heading that is given as `[text]` belongs to a column of numbers. */
export function table(headings, rows) {
  const cell = (tag) => (value, index) => html(Array.isArray(headings[index]) ? `${tag}.number` : tag, value);
  const body = html(
    "tbody",
    rows.map((row) => html("tr", row.map(cell("td")))),
  );
  return html("table", html("thead", html("tr", headings.map(cell("th")))), body);
}
