// The pieces that pages are built from. Strings only ever become text nodes.

// plain spells out whatever could start a line or reorder text, so that nobody's words can pose as the page's.
// It keeps a joiner that follows a letter or an emoji outside ASCII, since Persian, Hindi and emoji are spelt with those.
const plain = (text) => text.replace(/(?!(?<=[^\p{ASCII}\p{C}\p{Z}])\p{Join_Control})[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (c) => `\\u${c.codePointAt(0).toString(16).padStart(4, "0")}`);

// el makes an element from "tag.class.class". Empty children are left out.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.className = classes.join(" ");
  for (const child of children.flat(Infinity)) if (child || child === 0) node.append(typeof child === "string" ? plain(child) : child);
  return node;
}

export const link = (href, ...children) => Object.assign(el("a", children), { href });
export const pill = (text, tone = "") => el(`span.pill.${tone}`, text);
export const bar = (value, max, tone) => Object.assign(el(`progress.${tone}`), { max: max || 1, value });
export const notice = (tone, ...children) => el(`p.card.alert.${tone}`, children);
export const nothing = (text) => el("p.card.muted", text);
export const button = (text, disabled, onclick) => Object.assign(el("button", text), { disabled, onclick });

export const number = (n) => n.toLocaleString("en");
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
// zone is the one in which a page shows times, and reads those that are typed.
export const zone = new Intl.DateTimeFormat().resolvedOptions().timeZone;
export const moment = (time, timeStyle = "short") => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle });
// say puts the reader's own time into one of the server's phrases.
export const say = ({ before = "", time, after = "" }, timeStyle) => before + (time ? moment(time, timeStyle) : "") + after;
export const short = (hash) => el("code.muted", hash.slice(0, 12));

// folded draws the first items of a list, and the rest under a summary that opens them.
export function folded(items, limit, draw, noun) {
  const rest = items.slice(limit);
  const more = noun ? count(rest.length, noun) : `${number(rest.length)} more`;
  return [items.length > 0 && draw(items.slice(0, limit)), rest.length > 0 && el("details", el("summary", `and ${more}`), draw(rest))];
}

// few is folded for items that are drawn one by one.
export const few = (items, limit, show) => folded(items, limit, (some) => some.map((item) => show(item)));

export const pills = (names, limit, tone) => folded(names ?? [], limit, (some) => el("div.pills", some.map((name) => pill(name, tone))));

export function table(headings, rows) {
  const head = el("thead", el("tr", headings.map((h) => el("th", h))));
  const cell = (content, i) => {
    const node = el("td", content);
    node.dataset.heading = headings[i]; // for a screen that is too narrow for columns
    return node;
  };
  return el("div.card", el("table", head, el("tbody", rows.map((row) => el("tr", row.map(cell))))));
}

// A folded list with no id is known by its row or card, and by its place in that.
function identity(details) {
  const whole = details.closest("tr, .card") ?? details.parentNode;
  return details.id || `${whole.firstChild.textContent} ${[...whole.querySelectorAll("details")].indexOf(details)}`;
}

// show puts children into a container, unless it holds just those already. The reader's open sections, focus and
// sideways scroll stay. It returns false if it left the old ones, since the reader is selecting text in those.
export function show(id, ...children) {
  const container = document.getElementById(id);
  const next = el("div", children);
  const open = new Set([...container.querySelectorAll("details[open]")].map(identity));
  for (const d of next.querySelectorAll("details")) d.open = open.has(identity(d));
  if (next.isEqualNode(container.firstChild)) return true;
  const selection = getSelection();
  if (id.endsWith("-view") && !selection.isCollapsed && container.contains(selection.anchorNode)) return false;
  const all = (selector) => [...container.querySelectorAll(selector)];
  const focused = all("a, button, summary").indexOf(document.activeElement), scrolls = all(".card").map((card) => card.scrollLeft);
  container.replaceChildren(next);
  all(".card").forEach((card, i) => (card.scrollLeft = scrolls[i] ?? 0));
  all("a, button, summary")[focused]?.focus({ preventScroll: true });
  return true;
}
