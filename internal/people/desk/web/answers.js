// The admin's answers, each kept in this browser until they have read what came of it. The desk says what that is.
import { get, put } from "./storage.js";

// mostAsked is as many as the desk follows at once.
const mostAsked = 20;

const stored = async () => (await get("answers")) ?? [];
const change = (edit) => navigator.locks.request("answers", async () => {
  const before = await stored(), after = edit(before);
  if (JSON.stringify(after) !== JSON.stringify(before)) await put({ answers: after });
});

// add puts entries in the place of earlier ones about the same cards.
const add = (entries) => change((all) => [...all.filter(({ name }) => !entries.some((entry) => entry.name === name)), ...entries]);
const entriesOf = ({ cards, titles = [], at = Date.now() }) => cards.map((name, i) => ({ name, title: titles[i], at }));

// remember takes a signing that the desk has acknowledged. A mere vote leaves the admin's earlier answer standing.
export async function remember(signing) {
  const known = new Set((await stored()).filter((entry) => entry.answer).map(({ name }) => name));
  const isNews = (entry, i) => entry.answer && !(signing.taps[i].votes && known.has(entry.name));
  await add(entriesOf(signing).map((entry, i) => ({ ...entry, answer: signing.answers?.[i] })).filter(isNews));
}

// rememberMishap says why a signing may not have counted.
export const rememberMishap = (signing, tone, text) => add(entriesOf(signing).map((entry) => ({ ...entry, fate: { tone, text, final: true } })));

// forget drops the answers that a note told of.
export const forget = ({ entries }) => change((all) => all.filter(({ name, at }) => !entries.some((entry) => entry.name === name && entry.at === at)));

// unsettled returns the answers to ask the desk about: first those of which the page shows nothing, and last those that their cards tell of.
export async function unsettled(cards) {
  const rank = (entry) => (entry.fate?.text ? 1 : cards.some((card) => card.name === entry.name) ? 2 : 0);
  return (await stored()).filter((entry) => !entry.fate?.final).sort((a, b) => rank(a) - rank(b) || b.at - a.at).slice(0, mostAsked);
}

// learn takes the desk's word on the answers that were asked about.
export const learn = (asked, fates = []) => change((all) => all.flatMap((entry) => {
  const told = fates[asked.findIndex(({ name, at }) => name === entry.name && at === entry.at)];
  if (!told) return [entry];
  const { since, ...fate } = told;
  if (fate.final && !fate.text) return [];
  return [{ ...entry, answer: { ...entry.answer, since }, fate: fate.vague && entry.fate?.text ? entry.fate : fate }];
}));

// notes returns what there is to tell. The answers of one tap share a note if the same came of them.
export async function notes() {
  const groups = new Map();
  for (const { name, title, at, fate } of (await stored()).filter((entry) => entry.fate?.text)) {
    const key = JSON.stringify([at, fate]);
    if (!groups.has(key)) groups.set(key, { ...fate, name, at, entries: [] });
    groups.get(key).entries.push({ name, title, at });
  }
  return [...groups.values()];
}
