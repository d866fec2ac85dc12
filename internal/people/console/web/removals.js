// How far each recent removal has spread, by signed receipts.
import { countOf, follow, keep, unasked } from "./counts.js";
import { get, getList } from "./data.js";
import { bar, button, count, el, link, nothing, number, pill, pills, say } from "./dom.js";
import { historyPage } from "./lists.js";

const mostNamed = 300;

function progress(r) {
  const [signed, missing, unheard] = [r.signed ?? [], r.missing ?? [], r.missed ?? []];
  const total = signed.length + missing.length;
  const counting = r.counting && missing.length > 0;
  const tone = missing.length ? "warn" : "good";
  return el("div.card",
    el("div.spread", el("h3", r.device), pill(`cut off at ${number(signed.length)} of ${count(total, "device")}`, tone)),
    bar(signed.length, total, tone),
    counting && el("p.muted", "Counting the devices that have cut it off…"),
    !counting && unheard.length > 0 && [el("p", `Not heard from ${count(unheard.length, "site")}:`), pills(unheard, 30, "bad")],
    !counting && r.note && el("p", `${r.note}.`),
    !counting && missing.length > 0 && [
      Object.assign(el("details", el("summary", `${count(missing.length, "device")} without a receipt`), pills(missing.slice(0, mostNamed), mostNamed),
        missing.length > mostNamed && el("p.muted", "See the rest with ", el("code", "qmesh receipts --all"), ".")), { id: `missing-${r.key}` }),
      el("p.muted", `Their leases ${say(r.leases, "long")}.`),
    ]);
}

const removalsPage = 100, pagesPerRefresh = 10;
// most is how many removals the reader has asked to see.
let most = removalsPage;
// read holds the removals in each page of the log, newest first, by the page's first position.
const read = new Map();

// logged returns the newest removals in the log, however far back. A long search goes on at the next refresh.
// unread says why there may be others.
async function logged(status) {
  const found = [];
  let budget = pagesPerRefresh;
  for (let from = status.position - (status.position % historyPage); from >= 0 && found.length <= Math.max(most, unasked(status.members)); from -= historyPage) {
    const end = Math.min(from + historyPage - 1, status.position);
    if (read.get(from)?.end !== end) {
      if (budget-- === 0) return { found, unread: "Looking for removals in older entries…" };
      const entries = ((await get("log", { from })) ?? []).filter((e) => e.position <= end);
      // A replacement may have the name of the device that it replaced, so these go by their keys.
      const removed = entries.toReversed().flatMap((e) => e.changes ?? []).flatMap((c) => c.removals ?? []).map((r) => ({ key: r.key, name: r.device }));
      read.set(from, { end, removed, whole: entries[0]?.position === from });
    }
    found.push(...read.get(from).removed);
    if (!read.get(from).whole) return { found, unread: "This device holds only part of the history, so earlier removals are not listed. A voucher holds it all." };
  }
  return { found };
}

const unfinished = (removal) => countOf(removal)?.missing > 0 && !countOf(removal).unconfirmed;

function mark(removal) {
  const c = countOf(removal);
  const [state, tone] = !c ? ["not counted"]
    : c.unconfirmed ? [`${number(c.signed)} of ${number(c.signed + c.missing)}; the rest fell silent later`, "warn"]
    : c.missing > 0 ? [`${number(c.signed)} of ${number(c.signed + c.missing)}, at ${new Date(c.at).toLocaleTimeString("en-GB", { timeStyle: "short" })}`, "bad"]
    : ["complete", "good"];
  return link(`#removals/${removal.key}`, pill(`${removal.name}: ${state}`, tone));
}

// open holds the unfinished removals, which no number of later ones takes off the page.
let open = [];

export async function removals(status, chosen) {
  const { found, unread } = await logged(status);
  const barred = status.barred?.length > 0, unlogged = barred ? await getList(status, "barred") : [];
  const all = [...new Map([...unlogged, ...found, ...open].map((removal) => [removal.key, removal])).values()];
  const device = chosen || all[0]?.key;
  if (!device) return nothing(unread ?? (barred ? "Looking for removals…" : "No device has been removed."));
  follow(all.slice(0, unasked(status.members)).filter((removal) => removal.key !== device));
  const card = await get("receipts", { device }).then((receipts) => {
    keep(receipts);
    return progress(receipts);
  }, (error) => nothing(error.message));
  const rest = all.slice(0, most).filter((removal) => !unfinished(removal));
  open = all.filter(unfinished);
  return [
    card,
    open.length > 0 && [el("h2", "Unfinished removals"), el("div.card.pills", open.map(mark))],
    rest.length > 0 && [el("h2", "Recent removals"), el("div.card.pills", rest.map(mark))],
    rest.some((removal) => !countOf(removal)) && el("p.muted", "One that is not counted may be unfinished. Choose it to count it."),
    all.length > most && el("p", button("Older", false, () => (most += removalsPage))),
    unread && el("p.muted", unread),
  ];
}
