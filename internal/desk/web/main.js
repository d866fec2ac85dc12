import { count, el, nothing } from "./common/dom.js";
import { Card, deviceButton, warnIfAlone } from "./changes.js";
import { enrol, showRequest } from "./enrol.js";
import * as passkey from "./passkey.js";
import { get } from "./storage.js";
import { action, alert, display, field, pause } from "./ui.js";
import { desk, load, look, removal, send, sign, signer } from "./wallet.js";

const maxReports = 20;
const link = () => new URLSearchParams(location.hash.slice(1));
const passphrase = field("Your passphrase", { type: "password", autocomplete: "current-password" });
// What is on the page changes only when its owner asks, so that a tap signs what was read.
const news = el("div.news");
let cards = [];
let reports = [];
// known holds the ids of what waited when the page was drawn.
let known = new Set();
let passkeyID;

async function decide({ approve = [], reject = [] }) {
  if (!passkeyID && !passphrase.value) {
    passphrase.focus();
    throw new Error("type your passphrase first");
  }
  const lock = passkeyID ? await passkey.unlock(passkeyID) : { passphrase: passphrase.value.normalize() };
  const hashes = (some) => some.map((card) => card.item.hash);
  // A report that is left open would ask again.
  const refused = reject.flatMap((card) => card.item.removes ?? []).map((device) => device.key);
  const dismiss = reports.filter((report) => refused.includes(report.key)).map((report) => report.hash);
  const held = await sign(lock, { approve: hashes(approve), reject: hashes(reject.filter((card) => card.item.stage)), dismiss });
  passphrase.value = "";
  alert("action", "warn", held && `not everything could be signed yet: ${held}`);
  for (const card of [...approve, ...reject]) {
    const approved = approve.includes(card);
    Object.assign(card.item, { approved, rejected: !approved, wanted: approved && Boolean(held) });
    if (approved) {
      card.item.stage ||= "waiting";
      card.publishedAt = performance.now();
    }
    card.offer();
  }
  offerAll();
  await follow();
}

const all = el("div.stack");

function offerAll() {
  const open = cards.filter((card) => card.approvable);
  all.replaceChildren(el("div", open.length > 1 && action("button.good", `Approve all ${open.length} above`, () => decide({ approve: open }))));
}

function showCards(items, ...below) {
  cards = items.map((item) => new Card(item, decide));
  news.replaceChildren();
  display(news, !passkeyID && cards.length > 0 && el("div.stack", passphrase), cards.map((card) => card.node), all, below);
  offerAll();
}

async function showRemoval(device, reason) {
  const item = await removal(device, reason);
  showCards([item], action("button.quiet", "Back to all that waits", showWaiting));
}

function search() {
  const query = field("Name, site or tag", { type: "search" });
  const reason = field("Why (optional)", { maxLength: 200 });
  const results = el("div.stack");
  query.oninput = async () => {
    const { devices, total } = await signer("find", { text: query.value });
    const rest = total - (devices?.length ?? 0);
    results.replaceChildren(el("div.stack", devices && reason, (devices ?? []).map((d) => deviceButton(d, () => showRemoval(d.key, reason.value.trim()))),
      rest > 0 && el("p.muted", `${count(rest, "more device")}: add a word.`), !devices && query.value.trim() && el("p.muted", "No device matches.")));
  };
  return [el("h2", "Remove a device"), el("div.stack", query), results];
}

// showWaiting puts first what the link names.
async function showWaiting() {
  await load();
  const { items, notes } = await look();
  reports = (await desk("progress")).reports ?? [];
  const [id, device] = [link().get("id"), link().get("device")];
  const shown = items ?? [];
  const named = (item) => Number(item.id === id || item.removes?.some((d) => d.key === device) === true);
  for (const report of reports.toSorted((a, b) => (b.key === device) - (a.key === device)).slice(0, maxReports)) {
    if (shown.some((item) => item.removes?.some((d) => d.key === report.key))) continue;
    try {
      shown.unshift({ ...(await removal(report.key, report.grounds)), report });
    } catch (error) {
      alert(report.id, "bad", `${report.reporter} has reported ${report.device}, which this page cannot remove: ${error.message}`);
    }
  }
  shown.sort((a, b) => named(b) - named(a));
  alert("log", "warn", notes?.join(" "));
  showCards(shown, shown.length === 0 && nothing("Nothing waits for you."), search());
  known = new Set([...shown.map((item) => item.id), ...reports.map((report) => report.id)]);
  const listed = cards;
  if (listed.some((card) => card.hold === undefined)) {
    const holds = await desk("holds");
    for (const card of listed) card.offer(holds[card.item.id] ?? "");
    offerAll();
  }
}

async function follow() {
  const askedAt = performance.now();
  const { changes, linked, ...more } = await desk("progress");
  warnIfAlone(linked);
  reports = more.reports ?? [];
  const fresh = [...changes, ...reports].filter((c) => !known.has(c.id) && !cards.some((card) => card.item.id === c.id));
  if (fresh.length > 0 && !news.hasChildNodes()) news.append(action("button", "More is waiting: show it", showWaiting));
  await Promise.all(cards.map((card) => card.follow(changes.find((c) => c.id === card.item.id), askedAt)));
}

// admitted waits until the admins have enrolled the key.
async function admitted(request) {
  for (let shown = false; ; await pause(1000)) {
    try {
      return await load();
    } catch (error) {
      if (error.status !== 403) throw error;
      if (!shown) showRequest(request, await get("key"));
      shown = true;
    }
  }
}

async function main() {
  const invitation = link().get("pair");
  const paired = await desk("hello").then(() => true, () => false);
  if (invitation && !paired) await enrol(invitation);
  if (invitation) history.replaceState(null, "", location.pathname);
  const { admin, request } = await desk("hello");
  document.getElementById("whose").textContent = admin;
  passkeyID = await get("passkey");
  await admitted(request);
  await showWaiting();
  onhashchange = () => location.reload();
  for (; ; await pause(document.hidden ? 5000 : 500)) {
    try {
      await send();
      await follow();
      alert("desk", "", "");
    } catch (error) {
      alert("desk", "warn", error.status ? error.message : `what is shown may be out of date: ${error.message}`);
    }
  }
}

main().catch((error) => {
  display();
  alert("page", "bad", error.message);
});
