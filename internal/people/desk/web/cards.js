// Draws the cards of the desk's state. Nothing here outlasts the next state but the nodes of cards that are the same in it.
import { bar, count, el, folded, number, pills } from "./common/dom.js";
import { drawNote, withNotes } from "./notes.js";
import { action, alert, sentence } from "./ui.js";

export const labels = (device, most = 6) => [el("code.muted", `key ${device.key.slice(0, 12)}`), pills([device.owner && `owner: ${device.owner}`, device.networks, device.tags].flat().filter(Boolean), most)];

const list = (lines, most, word = (line) => line) => folded(lines, most, (some) => el("ul", some.map((line) => el("li", word(line)))), "more line");

function cutOff({ device, cut_off: counted, uncounted }) {
  if (!counted) return el("p", uncounted ?? (device ? "Counting the devices that have cut it off…" : "They are removed."));
  const unnamed = counted.total - counted.signed - (counted.missing?.length ?? 0);
  return [
    bar(counted.signed, counted.total, "good"),
    el("p", el("b", `${device.name} is cut off at ${number(counted.signed)} of ${count(counted.total, "device")}.`)),
    counted.unheard?.length > 0 && el("p.warning", `Not heard from, so phone them: ${counted.unheard.join(", ")}.`),
    counted.missing && el("p.muted", `No word yet from ${counted.missing.join(", ")}${unnamed > 0 ? ` and ${number(unnamed)} more` : ""}.`),
  ];
}

const goTo = (id) => action("button.quiet", `Go to change ${id}`, () => document.getElementById(id)?.scrollIntoView());

// draw makes a card. One with an unsent answer says so, and offers only to go back on it.
function draw(card, { decide, recall }) {
  const { note, rejects, recalled } = card.unsent ?? {};
  const [approve, reject] = note && !recalled ? (rejects ? [!card.answered && card.approve] : [null, card.reject]) : [card.approve, card.reject];
  const lines = card.lines && el("div.lines", list(card.lines, 12, sentence));
  const answer = (tap) => {
    const hidden = !tap.rejects && !tap.votes && lines?.querySelector("details:not([open])");
    if (!hidden) return decide([tap], [card]);
    hidden.open = true;
    hidden.firstChild.scrollIntoView({ block: "center" });
    alert("action", "warn", `part of “${card.title}” was folded away, so nothing was signed. Read the rest, and tap again`);
  };
  const offer = (spec, tap) => tap && action(spec, tap.label, () => answer(tap));
  return el(card.urgent ? "div.card.alert.bad" : card.removed ? "div.card.alert.good" : "div.card",
    el("div.spread", el("h3", card.title), card.id && Object.assign(el("code.muted", card.id), { id: card.id })),
    card.device && labels(card.device),
    lines,
    folded(card.reasons ?? [], 5, (some) => some.map((reason) => el("blockquote", reason))),
    (card.warnings ?? []).map((warning) => el("p.warning", warning)),
    card.effects && el("div.muted", list(card.effects, 4)),
    card.removed ? cutOff(card) : bar(card.signed, card.needs, "warn"),
    (card.status ?? []).map((line) => el("p", line)),
    note && el("p.warning", note),
    offer(card.urgent ? "button.bad" : "button.good", approve), offer("button.quiet", reject),
    card.waits_for?.slice(0, 1).map(goTo),
    card.ways && el("details", el("summary", "All the ways to free it"), card.ways.map((line) => el("p", line)), card.waits_for.slice(1).map(goTo)),
    note && !recalled && !approve && !reject && action("button.quiet", "Do not send it", recall));
}

// showFinished fills a container with the cards of earlier removals, which have no buttons.
export function showFinished(container, cards) {
  const key = JSON.stringify(cards);
  if (container.key !== key) container.replaceChildren(el("div", cards.length > 0 && el("h2", "Recent removals"), cards.map((card) => draw(card, {}))));
  container.key = key;
}

// A card has been seen once its title, each line of what it signs and its button have been on the screen, with the words that it has now.
const seen = new Set();
const parts = (card) => ["title", "button", ...(card.lines ?? []).keys()].map((part) => `${part} ${card.approve.item} ${card.approve.read}`);
const wasSeen = (card) => parts(card).every((name) => seen.has(name));
let redraw;
const watcher = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.intersectionRatio > 0.5 && !entry.target.closest("details:not([open])"))) seen.add(target.dataset.seen);
  redraw();
}, { threshold: 0.51 });

// typedInto describes the chosen device's card without its reason. The admin's own typing is no change that they need time to read.
function typedInto({ approve, reasons, ...rest }) {
  const chosen = new URLSearchParams(location.hash.slice(1)).get("remove");
  return approve && !approve.item && approve.device === chosen ? JSON.stringify([rest, approve.read]) : undefined;
}

let drawn = new Map();
let places;

// showCards fills a container. A button that is new or has moved rests for a moment, so that a tap signs what was read.
export function showCards(container, cards, notes, taps) {
  redraw = () => showCards(container, cards, notes, taps);
  container.onclick = ({ target, clientY }) => {
    const under = (node) => node.getBoundingClientRect().top <= clientY && clientY <= node.getBoundingClientRect().bottom;
    if (target === container && [...container.children].some(under)) alert("action", "warn", "the page had just changed, so it ignored that tap. Any earlier answer of yours stands. Read the card before you tap again");
  };
  const ordinary = cards.filter((card) => card.routine && !card.unsent);
  const routine = ordinary.filter(wasSeen);
  const [unseen, others] = [ordinary.length - routine.length, cards.filter((card) => card.approve).length - ordinary.length];
  const next = new Map();
  const keep = (what, make) => {
    const key = JSON.stringify(what);
    return next.set(key, drawn.get(key) ?? make()).get(key);
  };
  const watched = (card) => {
    const node = draw(card, taps);
    const shown = [node.querySelector("h3"), node.querySelector("button"), ...node.querySelectorAll(".lines li")];
    for (const [i, name] of (ordinary.includes(card) ? parts(card) : []).entries()) {
      shown[i].dataset.seen = name;
      watcher.observe(shown[i]);
    }
    return node;
  };
  const nodes = withNotes(cards, notes).map((item) => (notes.includes(item)
    ? Object.assign(keep(item, () => drawNote(item, taps.forget)), { identity: JSON.stringify(item) })
    : Object.assign(keep(item, () => watched(item)), { identity: JSON.stringify([item.approve, item.reject]), typedInto: typedInto(item) })));
  if (routine.length > 1) {
    const all = routine.map((card) => card.approve);
    nodes.push(Object.assign(keep([all, others, unseen], () => el("div.stack", action("button.good", `Approve all ${all.length} above`, () => taps.decide(all, routine)),
      others > 0 && el("p.muted", `That leaves out ${number(others)} with a removal, a warning or your rejection.`),
      unseen > 0 && el("p.muted", `That leaves out ${number(unseen)} that you have not seen in full: scroll up, and unfold any lines.`))), { identity: JSON.stringify(all) }));
  }
  for (const node of [...container.children]) {
    if (nodes.includes(node)) continue;
    for (const part of node.querySelectorAll("[data-seen]")) watcher.unobserve(part);
    node.remove();
  }
  nodes.forEach((node, i) => container.children[i] === node || container.insertBefore(node, container.children[i] ?? null));
  drawn = next;

  const placeOf = (node) => node.typedInto ?? `${node.identity} ${Math.round(node.getBoundingClientRect().bottom + scrollY)}`;
  const now = nodes.map(placeOf);
  const moved = nodes.filter((node, i) => places && !places.has(now[i]));
  places = new Set(now);
  for (const node of moved) {
    node.inert = true;
    clearTimeout(node.resting);
    node.resting = setTimeout(() => (node.inert = false), 600);
  }
}
