// The page is a function of its address and the desk's last state, which it asks for again and again.
import * as agent from "./agent.js";
import * as answers from "./answers.js";
import { showCards, showFinished } from "./cards.js";
import { count, el, nothing } from "./common/dom.js";
import { enrol, greet, pair, showLocked, showNeedsLink, showRequest, spareLink, successorCard } from "./enrol.js";
import { followLog } from "./log.js";
import * as passkey from "./passkey.js";
import * as search from "./search.js";
import { get } from "./storage.js";
import { action, alert, alerted, askPassphrase, display, explain } from "./ui.js";
import { followVotes, lend } from "./votes.js";
import { desk, recall, recallIfSettled, recoverBySpare, request, sign, sync, unanswered, unsent, warm } from "./wallet.js";

const address = () => new URLSearchParams(location.hash.slice(1));
const [above, cards, below, finished, spare] = [el("div.above"), el("div.cards"), el("div"), el("div.finished"), el("div")];
// shortcut leads past the cards to the search. It is in the header, so that its coming moves no button.
const shortcut = document.getElementById("shortcut");

// screen names what is on display, held is the tag of the state that it shows, and synced is cleared by any failure.
let screen, held, synced, passkeyID, signing;
// installed names the signer that the desk had when this page was loaded.
let installed;
// atAgent means that the key is at the admin's agent, so that this browser has no record to keep and no votes to cast.
let atAgent;
// deadLink is set if the page was opened by a pairing link that did not pair it.
let deadLink;
let wake = () => {};

// shown holds the cards of the last state, and trouble says why that may be out of date.
let shown = [], trouble = "";
// position is that of the log in the last state, and lastSigned names the last taps that were signed, and when.
let position = 0, lastSigned;
// outage is what the page said of a tap that failed because the desk or its daemon was away, and what to say once that is back.
let outage;

function fate({ taps, recalled }) {
  const what = taps[0].rejects ? "rejection" : "approval";
  if (recalled) return `Your ${what} will not be sent again. Once your desk answers, this card shows whether it had arrived.`;
  return trouble ? `Your ${what} may not have arrived. It is kept on this phone, and is sent as soon as your desk answers.` : `Your ${what} is being sent…`;
}

const redraw = () => drawCards().then(() => wake());
const taps = { decide, recall: () => recall().then(redraw), forget: (note) => answers.forget(note).then(redraw) };

async function drawCards() {
  const answer = atAgent ? undefined : await unanswered();
  const mark = (card) => (answer?.cards.includes(card.name) ? { ...card, unsent: { note: fate(answer), rejects: answer.taps[0].rejects, recalled: Boolean(answer.recalled) } } : card);
  const device = address().get("remove");
  const notes = (await answers.notes()).filter(({ name }) => !device || name === device);
  const past = shown.filter((card) => card.past && !notes.some(({ name }) => name === card.name));
  showCards(cards, shown.filter((card) => !past.includes(card)).map(mark), notes, taps);
  showFinished(finished, past);
}

const saySigning = () => alert("action", "plain", "signing…");

// signHere first calls back an unsent answer to any of the cards.
async function signHere(taps, answered) {
  if ((await unanswered())?.cards.some((name) => answered.some((card) => card.name === name))) await recall().then(drawCards);
  const lock = passkeyID ? (await passkey.unlock(passkeyID)).lock : await askPassphrase();
  saySigning();
  const withheld = await sign(lock, taps, answered, !address().has("remove"));
  lend(lock);
  return withheld;
}

// doubleTap is for how many milliseconds a card that has yet to show its answer takes no second one.
const doubleTap = 2000;

// decide signs one tap on each of some cards. An agent's cards come one at a time.
async function decide(offered, answered) {
  const taps = offered.map(search.withReason);
  if (signing) throw new Error("wait until your last answer has been signed");
  if (lastSigned?.taps === JSON.stringify(taps) && lastSigned.shown === shown && Date.now() - lastSigned.at < doubleTap) return;
  signing = true;
  const about = answered.length > 1 ? count(answered.length, "change") : `“${answered[0].title}”`;
  try {
    const withheld = await (atAgent ? agent.authorise(taps[0], answered[0], position, saySigning) : signHere(taps, answered));
    lastSigned = { taps: JSON.stringify(taps), shown, at: Date.now() };
    alert("action", "warn", withheld && `${about}: not everything could be signed yet: ${withheld}`);
  } catch (error) {
    const text = error.unsure ? `${about}: ${error.message}` : `${about}. Nothing was signed: ${explain(error)}`;
    if (error.lost) outage = { text }; // its card or a note then says what came of it
    else if (error.outage && !error.unsure) outage = { text, later: `${about}. Nothing was signed by your last tap. Your desk answers again, so tap once more` };
    throw new Error(text);
  } finally {
    signing = false;
    await drawCards();
    wake();
  }
}

async function showState(asked, state) {
  const { warnings, asides, alone, cards: waiting, found } = state;
  [shown, position] = [waiting ?? [], state.position];
  followVotes(state, () => wake());
  if (!atAgent) followLog(state);
  const named = (card) => card.id === asked.get("id") || card.name === asked.get("device");
  const gone = asked.has("id") && !shown.some(named);
  above.replaceChildren(el("div", [alone, ...(warnings ?? [])].map((text) => text && el("p.warning", text)),
    gone && nothing(`Change ${asked.get("id").slice(0, 12)}, which the notification was about, no longer waits.`)));
  await drawCards();
  const notes = asides && Object.assign(el("details.card", el("summary", `${count(asides.length, "note")} for your IT lead`), asides.map((text) => el("p", text))), { open: Boolean(below.querySelector("details[open]")) });
  below.replaceChildren(el("div", !asked.has("remove") && [!shown.some((card) => card.approve || card.unchecked) && nothing("Nothing waits for you."), notes]));
  search.show(asked, found, shown[0]);
  shortcut.hidden = asked.has("remove") || shown.filter((card) => !card.past).length < 2;
}

// show changes the screen, unless it is on display.
async function show(name, draw) {
  if (screen !== name) await draw();
  if (name !== "cards") shortcut.hidden = true;
  screen = name;
}

// followLink reports whether the page's address is a link that still has a screen to show. It drops one that has been used.
async function followLink() {
  const link = address().get("passkey");
  if (link) {
    const key = await agent.invitedKey(link);
    if (key) return show(link, () => agent.showPairing(link, key, () => wake())).then(() => true);
    deadLink = true;
    screen = synced = undefined;
    history.replaceState(null, "", location.pathname);
  }
  const invitation = address().get("pair");
  if (invitation) {
    const hello = await greet(invitation);
    if (hello && !(await pair(invitation))) return show(invitation, () => enrol(invitation, hello, () => wake())).then(() => true);
    deadLink = !hello;
    screen = synced = undefined;
    history.replaceState(null, "", location.pathname);
  }
  if (address().has("spare")) {
    await recoverBySpare(address().get("spare")).catch((error) => (error.status === 401 ? alert("action", "warn", "that spare link is cut short, or out of date") : Promise.reject(error)));
    synced = false;
    history.replaceState(null, "", location.pathname);
  }
  return false;
}

// settle levels this browser's record with the desk's. It returns the error of a desk that takes no record, which can still show a theft.
async function settle() {
  passkeyID = await get("passkey");
  if (!synced) await recallIfSettled();
  return sync().catch((error) => {
    if (error.status === 422) return error;
    if (!error.final) throw error;
  });
}

async function refresh() {
  if (await followLink()) return;
  let unsettled;
  if (!synced || (!atAgent && (await unsent()))) {
    const hello = await desk("hello");
    installed ??= hello.signer;
    if (hello.signer !== installed) return location.reload();
    document.getElementById("whose").textContent = hello.admin;
    atAgent = Boolean(hello.agent);
    if (!atAgent) unsettled = await settle();
    const extras = el("div", !atAgent && [successorCard(hello.successor), await spareLink()]);
    if (extras.textContent !== spare.textContent) spare.replaceChildren(extras);
    synced = true;
    deadLink = false;
    held = undefined;
  }
  const followed = await answers.unsettled(shown);
  const asked = new URLSearchParams([...address(), ...search.terms(), ...followed.map(({ answer }) => ["answer", JSON.stringify(answer)])]);
  const current = screen === "cards" && !search.entering() && held?.asked === `${asked}`;
  const response = await request(`state?${asked}`, { held: current ? held.tag : undefined, patience: 8000 });
  if (response.status === 304) return;
  const state = response.json();
  if (state.signer !== installed) return location.reload();
  if (Boolean(state.agent) !== atAgent) { // the agent's key has just replaced the browser's
    synced = false;
    return wake();
  }
  await show("cards", () => {
    display(above, cards, below, search.form, finished, spare);
    if (!atAgent) warm().catch(() => {}); // a tap tries again, and says what is wrong
  });
  await answers.learn(followed, state.fates);
  await showState(asked, state);
  held = { asked: `${asked}`, tag: response.tag };
  if (unsettled) throw unsettled;
}

async function fail(error) {
  synced = false;
  if (error.status === 401) return show("locked", () => showLocked(() => wake(), deadLink));
  if (error.status === 423) return show("needs link", () => showNeedsLink(error.message));
  if (error.status === 403) return show("request", async () => showRequest(await desk("hello"), spare));
  return withConsequence(error.message);
}

async function withConsequence(cause) {
  const { unsent: kept, bundle, dismissals } = (await get("deposit")) ?? {};
  const answer = !atAgent && kept && (bundle || dismissals) ? "Your answer is kept on this phone, and may not have arrived. Keep this page open. " : "";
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
  if (alerted("action") === failedTap.text) alert("action", "warn", failedTap.later);
}

// slow is how many milliseconds the desk may take before the page says that it is waiting.
const slow = 4000;

onhashchange = () => {
  scrollTo(0, 0);
  alert("action");
  wake();
};
shortcut.onclick = search.begin;
search.onChange(() => wake());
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
