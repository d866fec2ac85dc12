// Draws what came of the admin's answers, each in the place of the card that it answered.
import { count, el, folded } from "./common/dom.js";
import { action, sentence } from "./ui.js";

const moment = (time) => new Date(time).toLocaleString("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });

export function drawNote(note, forget) {
  const titles = note.entries.map(({ title }) => title ?? "a change");
  const about = titles.length > 1 ? count(titles.length, "change") : `“${titles[0]}”`;
  const lines = (all) => all?.length > 0 && folded(all, 4, (some) => el("ul", some.map((line) => el("li", line))));
  const node = el(`div.card.note.${note.tone}`,
    el("p.muted", `Your answer of ${moment(note.at)} to `, el("b", about)),
    titles.length > 1 && lines(titles),
    el("p.fate", sentence(note.text)),
    lines(note.lines),
    action("button", "I have read this", () => forget(note)));
  return Object.assign(node, { role: "status" });
}

// placed holds the names of the cards and notes in their last order.
let placed = [];
addEventListener("hashchange", () => (placed = [])); // a link is about its own card

// withNotes puts each note where it or its card was, but never above a theft that has just arrived.
export function withNotes(cards, notes) {
  const all = [...cards];
  const isNewTheft = (item) => item?.urgent && !placed.includes(item.name);
  const was = (note) => placed.indexOf(note.name);
  for (const note of notes.toSorted((a, b) => was(a) - was(b))) {
    const above = placed.slice(0, Math.max(0, was(note)));
    const own = all.findIndex((item) => item.name === note.name);
    let place = was(note) < 0 ? all.findLastIndex((item) => item.urgent) + 1 : all.findLastIndex((item) => above.includes(item.name)) + 1;
    if (own >= 0) place = all[own].urgent ? own + 1 : own;
    while (isNewTheft(all[place])) place++;
    all.splice(place, 0, note);
  }
  placed = all.map(({ name }) => name);
  return all;
}
