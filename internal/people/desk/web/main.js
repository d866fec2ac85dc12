// The page is a function of its address and the desk's last state, which it asks for again and again.
import { labels, showCards } from "./cards.js";
import { count, el, link, nothing } from "./common/dom.js";
import { enrol, greet, pair, showLocked, showNeedsLink, showRequest, spareLink } from "./enrol.js";
import * as passkey from "./passkey.js";
import { get } from "./storage.js";
import { action, alert, alerted, askPassphrase, display, explain, field } from "./ui.js";
import { followVotes, lend } from "./votes.js";
import { desk, recall, recallIfSettled, recoverBySpare, request, sign, sync, unanswered, unsent, warm } from "./wallet.js";

const address = () => new URLSearchParams(location.hash.slice(1));
const query = field("Name, site or tag", { type: "search", oninput: () => {
  entered = undefined;
  wake();
} });
const reason = field("Why (optional)", { maxLength: 200 });
const [above, cards, below, results] = [el("div.above"), el("div.cards"), el("div"), el("div.stack")];
const spare = el("div");
const search = el("form", el("h2", "Remove a device"), el("div.stack", query, reason), results, Object.assign(el("button"), { hidden: true }));
search.onsubmit = (event) => {
  event.preventDefault();
  document.activeElement.blur();
  entered = query.value;
  wake();
};

// screen names what is on display, held is the tag of the state that it shows, and synced is cleared by any failure.
let screen, held, synced, passkeyID, signing;
// entered is a search that is to open its device, if it finds just one.
let entered;
// installed names the signer that the desk had when this page was loaded.
let installed;
let wake = () => {};

// shown holds the cards of the last state, and trouble says why that may be out of date.
let shown = [], trouble = "";
// delivered is an answer whose outcome is to be told if its card does not, and told is how that card then stood.
let delivered, told;
// approval is the last answer, if it approved, for as long as its card is there to say so.
let approval;
// outage is what the page said of a tap that failed because the desk or its daemon was away.
let outage;

function fate({ taps, recalled }) {
  const what = taps[0].rejects ? "rejection" : "approval";
  if (recalled) return `Your ${what} will not be sent again. Once your desk answers, this card shows whether it had arrived.`;
  return trouble ? `Your ${what} may not have arrived. It is kept on this phone, and is sent as soon as your desk answers.` : `Your ${what} is being sent…`;
}

async function drawCards() {
  const answer = await unanswered();
  const mark = (card) => (answer?.cards.includes(card.name) ? { ...card, unsent: { note: fate(answer), rejects: answer.taps[0].rejects, recalled: Boolean(answer.recalled) } } : card);
  showCards(cards, shown.map(mark), { decide, recall: () => recall().then(drawCards).then(() => wake()) });
}

// tell says what holds after a rejection whose card has gone, until that card has news.
// Nothing has come of it at the other clinics until the desk has been in touch with them.
function tell({ alone, standing = [], lost }) {
  const about = ({ cards: names }) => shown.filter((card) => names.includes(card.name));
  if (delivered?.outcome && !about(delivered).some((card) => card.answered)) {
    told = { ...delivered, stood: JSON.stringify(about(delivered)) };
  } else if (told && told.stood !== JSON.stringify(about(told))) {
    told = undefined;
    alert("outcome");
  }
  if (delivered?.cards.length > 0) approval = !delivered.recalled && !delivered.taps.some((tap) => tap.rejects || tap.votes) && delivered;
  if (approval && about(approval).length === 0 && !address().has("remove")) {
    alert("outcome", "good", "your approval was delivered, and that change no longer waits");
    approval = undefined;
  }
  delivered = undefined;
  if (!told) return;
  const text = [told.outcome, ...standing].filter(Boolean).join(" ");
  if (text === told.said) return;
  if (alone) return alert("outcome", "warn", "your rejection may not have left your desk. Until it has, the other clinics go by what they heard before, and a suspended device stays suspended");
  alert("outcome", lost ? "bad" : "good", text);
  told.said = text;
}

// decide signs some taps on the cards with the given names. It first calls back an unsent answer to any of those.
async function decide(taps, names) {
  if (signing) throw new Error("wait until your last answer has been signed");
  signing = true;
  told = approval = undefined;
  alert("outcome");
  try {
    if ((await unanswered())?.cards.some((name) => names.includes(name))) await recall().then(drawCards);
    const lock = passkeyID ? (await passkey.unlock(passkeyID)).lock : await askPassphrase();
    alert("action", "good", "signing…");
    const withheld = await sign(lock, taps, names, !address().has("remove"));
    lend(lock);
    alert("action", "warn", withheld && `not everything could be signed yet: ${withheld}`);
  } catch (error) {
    const text = `nothing was signed: ${explain(error)}`;
    if (error.outage) outage = text;
    throw new Error(text);
  } finally {
    signing = false;
    await drawCards();
    wake();
  }
}

async function showState(asked, state) {
  const { warnings, asides, alone, cards: waiting, found } = state;
  shown = waiting ?? [];
  alert("alone", "warn", alone);
  tell(state);
  followVotes(state, () => wake());
  const named = (card) => card.id === asked.get("id") || card.name === asked.get("device");
  const gone = asked.has("id") && !shown.some(named);
  above.replaceChildren(el("div", (warnings ?? []).map((text) => el("p.warning", text)),
    gone && nothing("What the notification was about no longer waits.")));
  await drawCards();
  const notes = asides && Object.assign(el("details.card", el("summary", `${count(asides.length, "note")} for your IT lead`), asides.map((text) => el("p", text))), { open: Boolean(below.querySelector("details[open]")) });
  below.replaceChildren(asked.has("remove") ? el("p.back", link("#", "Back to all that waits")) : el("div", !shown.some((card) => card.approve) && nothing("Nothing waits for you."), notes));
  search.hidden = asked.has("remove");

  const choose = (device) => {
    location.hash = new URLSearchParams({ remove: device.key, reason: reason.value.trim() });
    reason.value = "";
  };
  if (entered === asked.get("find") && found.total === 1) choose(found.devices[0]);
  if (entered === asked.get("find")) entered = undefined;
  const rest = found.total - (found.devices?.length ?? 0);
  const next = el("div.stack", (found.devices ?? []).map((device) => Object.assign(action("button.device", [el("b", device.name), " ", labels(device)], () => choose(device)), { type: "button" })),
    rest > 0 && el("p.muted", `${count(rest, "more device")}: add a word.`), !found.devices && query.value.trim() && el("p.muted", "No device matches."));
  if (!next.isEqualNode(results.firstChild)) results.replaceChildren(next);
}

// show changes the screen, unless it is on display.
async function show(name, draw) {
  if (screen !== name) await draw();
  screen = name;
}

async function refresh() {
  const invitation = address().get("pair");
  if (invitation) {
    const hello = await greet(invitation);
    if (hello && !(await pair(invitation))) return show(invitation, () => enrol(invitation, hello, () => wake()));
    screen = synced = undefined;
    history.replaceState(null, "", location.pathname);
  }
  if (address().has("spare")) {
    await recoverBySpare(address().get("spare")).catch((error) => (error.status === 401 ? alert("action", "warn", "that spare link is cut short, or out of date") : Promise.reject(error)));
    synced = false;
    history.replaceState(null, "", location.pathname);
  }
  let unsettled; // a desk that takes no record can still show a theft
  if (!synced || (await unsent())) {
    const { admin, signer } = await desk("hello");
    installed ??= signer;
    if (signer !== installed) return location.reload();
    document.getElementById("whose").textContent = admin;
    passkeyID = await get("passkey");
    if (!synced && (await recallIfSettled())) alert("action", "warn", "the approval that was kept on this phone was not sent, because what it answered no longer waits");
    delivered = (await sync().catch((error) => (error.status === 422 ? void (unsettled = error) : Promise.reject(error)))) ?? delivered;
    const card = el("div", await spareLink());
    if (card.textContent !== spare.textContent) spare.replaceChildren(card);
    synced = true;
    held = undefined;
  }
  const asked = new URLSearchParams([...address(), ["find", query.value]]);
  for (const name of ["spared", "suspended"]) for (const key of (told ?? delivered)?.[name] ?? []) asked.append(name, key);
  for (const { rejects, item } of (told ?? delivered)?.taps ?? []) if (rejects && item) asked.append("rejected", item);
  const current = screen === "cards" && entered === undefined && held?.asked === `${asked}`;
  const response = await request(`state?${asked}`, { held: current ? held.tag : undefined, patience: 8000 });
  if (response.status === 304) return;
  const state = response.json();
  if (state.signer !== installed) return location.reload();
  await show("cards", () => {
    display(above, cards, below, search, spare);
    warm().catch(() => {}); // a tap tries again, and says what is wrong
  });
  await showState(asked, state);
  held = { asked: `${asked}`, tag: response.tag };
  if (unsettled) throw unsettled;
}

async function fail(error) {
  synced = false;
  if (error.status === 401) return show("locked", () => showLocked(() => wake()));
  if (error.status === 423) return show("needs link", () => showNeedsLink(error.message));
  if (error.status === 403) return show("request", async () => showRequest((await desk("hello")).request, await get("key"), spare));
  if (error.final) {
    told = undefined;
    return alert("outcome", "bad", error.message);
  }
  return withConsequence(error.message);
}

async function withConsequence(cause) {
  const { unsent: kept, bundle, dismissals } = (await get("deposit")) ?? {};
  const answer = kept && (bundle || dismissals) ? "Your answer is kept on this phone, and may not have arrived. Keep this page open. " : "";
  return `${cause}. ${answer}What is shown may be out of date`;
}

async function showTrouble(text) {
  trouble = text ?? "";
  alert("desk", "bad", trouble);
  cards.classList.toggle("stale", Boolean(trouble));
  if (screen === "cards") await drawCards();
}

// endOutage follows a state that was asked for after a tap had failed.
function endOutage(failedTap) {
  if (!failedTap) return;
  outage = undefined;
  if (alerted("action") === failedTap) alert("action", "warn", "nothing was signed by your last tap. Your desk answers again, so tap once more");
}

// slow is how many milliseconds the desk may take before the page says that it is waiting.
const slow = 4000;

onhashchange = () => {
  scrollTo(0, 0);
  wake();
};
document.onvisibilitychange = () => wake();

for (;;) {
  const woken = new Promise((resolve) => (wake = resolve));
  const waiting = setTimeout(async () => trouble || showTrouble(await withConsequence("your desk is slow to answer")), slow);
  const failedTap = outage;
  const outcome = await refresh().then(() => endOutage(failedTap), fail).catch((error) => error.message);
  clearTimeout(waiting);
  await showTrouble(outcome);
  await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, document.hidden ? 5000 : 1000))]);
}
