// Draws the cards of the desk's state. Nothing here outlasts the next state but the nodes of cards that are the same in it.
import { bar, count, el, few, number, pills } from "./common/dom.js";
import { action, sentence } from "./ui.js";

export const labels = (device) => [el("code.muted", `key ${device.key.slice(0, 12)}`), pills([device.networks, device.tags].flat().filter(Boolean), 6)];

function list(lines = [], most, word = (line) => line) {
  const items = (some) => el("ul", some.map((line) => el("li", word(line))));
  const more = lines.slice(most);
  return [lines.length > 0 && items(lines.slice(0, most)), more.length > 0 && el("details", el("summary", `and ${count(more.length, "more line")}`), items(more))];
}

function cutOff({ device, cut_off: counted }) {
  if (!counted) return el("p", device ? "Counting the devices that have cut it off…" : "They are removed.");
  return [
    bar(counted.signed, counted.total, "good"),
    el("p", el("b", `${device.name} is cut off at ${number(counted.signed)} of ${count(counted.total, "device")}.`)),
    counted.unheard?.length > 0 && el("p.warning", `Not heard from, so phone them: ${counted.unheard.join(", ")}.`),
  ];
}

function draw(card, decide) {
  const offer = (spec, tap) => tap && action(spec, tap.label, () => decide([tap]));
  return el(card.urgent ? "div.card.alert.bad" : card.removed ? "div.card.alert.good" : "div.card",
    el("div.spread", el("h3", card.title), card.id && el("code.muted", card.id)),
    card.device && labels(card.device),
    list(card.lines, 12, sentence),
    few(card.reasons ?? [], 5, (reason) => el("blockquote", reason)),
    (card.warnings ?? []).map((warning) => el("p.warning", warning)),
    card.effects && el("div.muted", list(card.effects, 4)),
    card.removed ? cutOff(card) : bar(card.signed, card.needs, "warn"),
    (card.status ?? []).map((line) => el("p", line)),
    offer(card.urgent ? "button.bad" : "button.good", card.approve), offer("button.quiet", card.reject));
}

let drawn = new Map();
let places;

// showCards fills a container. A button that is new or has moved rests for a moment, so that a tap signs what was read.
export function showCards(container, cards, decide) {
  const routine = cards.filter((card) => card.routine).map((card) => card.approve);
  const others = cards.filter((card) => card.approve).length - routine.length;
  const next = new Map();
  const keep = (what, make) => {
    const key = JSON.stringify(what);
    return next.set(key, drawn.get(key) ?? make()).get(key);
  };
  const nodes = cards.map((card) => Object.assign(keep(card, () => draw(card, decide)), { identity: JSON.stringify([card.approve, card.reject]) }));
  if (routine.length > 1) {
    nodes.push(Object.assign(keep([routine, others], () => el("div.stack", action("button.good", `Approve all ${routine.length} above`, () => decide(routine)),
      others > 0 && el("p.muted", `That leaves out ${number(others)} with a warning, a report or your rejection.`))), { identity: JSON.stringify(routine) }));
  }
  for (const node of [...container.children]) if (!nodes.includes(node)) node.remove();
  nodes.forEach((node, i) => container.children[i] === node || container.insertBefore(node, container.children[i] ?? null));
  drawn = next;

  const placeOf = (node) => `${node.identity} ${Math.round(node.getBoundingClientRect().bottom + scrollY)}`;
  const now = nodes.map(placeOf);
  const moved = nodes.filter((node, i) => places && !places.has(now[i]));
  places = new Set(now);
  for (const node of moved) {
    node.inert = true;
    clearTimeout(node.resting);
    node.resting = setTimeout(() => (node.inert = false), 600);
  }
}
