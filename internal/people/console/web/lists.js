// The long lists. Each shows a page at a time, so that its size never slows the browser.
import { get, getList } from "./data.js";
import { button, count, el, few, folded, moment, nothing, number, pill, pills, say, short, table } from "./dom.js";

const devicesPage = 100;
export const expiryCheck = 30_000; // access ends by itself, with no change of the log
const askEvery = 120_000, askSilentEvery = 15_000;
export const historyPage = 50; // as the server sends them

const go = (hash) => () => {
  location.hash = hash;
  scrollTo(0, 0);
};
export const whole = (text, otherwise) => (/^\d{1,15}$/.test(text) ? Number(text) : otherwise);

export const pager = (name, start, size, total, noun) => el("div.spread",
  el("p.muted", `${number(start + 1)} to ${number(Math.min(start + size, total))} of ${count(total, noun)}`),
  el("p",
    button("Previous", start === 0, go(`${name}/${Math.max(0, start - size)}`)),
    button("Next", start + size >= total, go(`${name}/${start + size}`))));

const notes = (d) => folded(d.notes ?? [], 7, (some) => el("div.pills", some.map((note) => pill(say(note, "long"), note.tone))));

// Asking the gateways takes seconds, so a later refresh shows the answer.
let seen = { trouble: "Asking the gateways when each device was last seen…" };
let askAt = 0;

function askGateways() {
  if (Date.now() < askAt) return;
  askAt = Infinity;
  const keep = (answer, wait) => ([seen, askAt] = [answer, Date.now() + wait]);
  get("seen").then(
    (answer) => keep({ ...answer, asked: Date.now() }, answer.silent?.length > 0 ? askSilentEvery : askEvery),
    (error) => keep({ trouble: `Last seen is not known: ${error.message}` }, 0));
}

function askAgain({ target }) {
  target.disabled = true;
  if (askAt !== Infinity) askAt = 0;
  askGateways();
}

function sighting(d) {
  const { seen: when = seen.otherwise, release = "" } = seen.devices?.[d.key] ?? {};
  return [when && say(when), release];
}

export async function devices(status, argument) {
  askGateways();
  const found = await getList(status, "devices", { find: document.getElementById("search").value }, Math.floor(Date.now() / expiryCheck));
  if (found.length === 0) return nothing("No device matches. A word after network:, tag:, owner: or device: must be whole.");
  const start = Math.min(whole(argument, 0), found.length - 1);
  const page = found.slice(start, start + devicesPage);
  return [
    seen.trouble && el("p.muted", seen.trouble),
    seen.asked && el("p.muted.asked", `Last seen is as the gateways told it at ${moment(seen.asked, "medium")}.`, button("Ask again", askAt === Infinity, askAgain)),
    seen.silent?.length > 0 && el("div.muted", "These gateways did not answer:", pills(seen.silent, 8, "warn")),
    table(["Name", "Address", "Networks", "Key", "Last seen", "Release", "Notes"],
      page.map((d) => [el("div.name", d.name), el("code", d.address), pills(d.networks, 3), short(d.key), ...sighting(d), notes(d)])),
    pager("devices", start, devicesPage, found.length, "device"),
  ];
}

// entriesTo returns the page of entries that ends at a position, newest first.
async function entriesTo(status, end) {
  const entries = await getList(status, "log", { from: Math.max(0, end - historyPage + 1) });
  return entries.filter((e) => e.position <= end).reverse();
}

const names = (label, list) => (list?.length ? [`${label} ${list.join(", ")}`] : []);
const admins = (signatures) => (signatures ?? []).map((s) => s.admin);
const decidedBy = (list) => (list.length > 0 ? `decided by ${list.join(", ")}` : "this device did not see who decided it");

// deed tells of one change. Who decided it, and that it was overruled, are never among the lines that are left out.
function deed(c, several) {
  const removal = (r) => `${r.device}: ${[decidedBy(admins(r.signers)), ...names("withdrawn by", r.withdrew), ...names("rejected by", r.rejected)].join("; ")}`;
  return [
    c.delegated && el("p", el("b", `by delegation to ${c.delegated.delegate}`)),
    few(c.text ?? [], 8, (line) => el("p", line)),
    c.amended && el("p", el("b", "Part of this was not done as written."), " See each line with ", el("code", "qmesh log --all"), "."),
    c.reason && el("p", `reason: ${c.reason}`),
    few(c.removals ?? [], 8, (r) => el("p", removal(r))),
    (several || c.carried) && el("p", decidedBy(c.deciders ?? [])),
  ];
}

// An entry's voters only gave its changes a place, and may have rejected them.
function deciders(e) {
  if (e.position === 0) return pill("genesis");
  const all = e.changes?.length > 0 ? [...new Set(e.changes.flatMap((c) => c.deciders ?? []))].sort() : e.signers;
  return all.length > 0 ? pills(all, 9, "good") : el("span.muted", "unknown");
}

export async function history(status, argument) {
  const end = Math.min(whole(argument, status.position), status.position);
  const entries = await entriesTo(status, end);
  const suspension = (s) => `on ${moment(s.from)}, ${s.device} was suspended by ${s.by.join(", ")}, and ${s.end ?? "still is"}${s.until ? ` on ${moment(s.until)}` : ""}`;
  return [
    entries.length > 0 && table(["Position", "What it did", "Decided by", "Logged", "Entry"], entries.map((e) => [
      number(e.position),
      [(e.changes ?? []).map((c) => deed(c, e.changes.length > 1)), [...(e.notes?.text ?? []), ...(e.suspensions ?? []).map(suspension)].map((line) => el("p", line))],
      deciders(e),
      e.time && moment(e.time),
      short(e.hash),
    ])),
    entries.length < Math.min(historyPage, end + 1) && nothing("This device holds only part of the history. A voucher holds it all."),
    el("div.spread",
      el("p.muted", "For an audit, run ", el("code", "qmesh log --csv"), "."),
      el("p",
        button("Newer", end === status.position, go(`history/${end + historyPage >= status.position ? "" : end + historyPage}`)),
        button("Older", end < historyPage, go(`history/${end - historyPage}`)))),
  ];
}
