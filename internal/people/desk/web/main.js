// The page is a function of its address and the desk's last state, which it asks for again and again.
import { labels, showCards } from "./cards.js";
import { count, el, link, nothing } from "./common/dom.js";
import { enrol, showLocked, showRequest } from "./enrol.js";
import * as passkey from "./passkey.js";
import { get } from "./storage.js";
import { action, alert, askPassphrase, display, explain, field } from "./ui.js";
import { desk, request, sign, sync, unsent, warm } from "./wallet.js";

const address = () => new URLSearchParams(location.hash.slice(1));
const query = field("Name, site or tag", { type: "search", oninput: () => {
  entered = undefined;
  wake();
} });
const reason = field("Why (optional)", { maxLength: 200 });
const [above, cards, below, results] = [el("div.above"), el("div.cards"), el("div"), el("div.stack")];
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
let wake = () => {};

async function decide(taps) {
  if (signing) throw new Error("wait until your last answer has been signed");
  signing = true;
  try {
    const lock = passkeyID ? (await passkey.unlock(passkeyID)).lock : await askPassphrase();
    alert("action", "good", "signing…");
    const withheld = await sign(lock, taps);
    alert("action", "warn", withheld && `not everything could be signed yet: ${withheld}`);
  } catch (error) {
    throw new Error(`nothing was signed: ${explain(error)}`);
  } finally {
    signing = false;
    wake();
  }
}

function showState(asked, { warnings, cards: shown, found }) {
  shown ??= [];
  const named = (card) => card.id === asked.get("id") || card.name === asked.get("device");
  const gone = asked.has("id") && !shown.some(named);
  above.replaceChildren(el("div", (warnings ?? []).map((text) => el("p.warning", text)),
    gone && nothing("What the notification was about no longer waits.")));
  showCards(cards, shown, decide);
  below.replaceChildren(asked.has("remove") ? el("p.back", link("#", "Back to all that waits")) : el("div", !shown.some((card) => card.approve) && nothing("Nothing waits for you.")));
  search.hidden = asked.has("remove");

  const choose = (device) => (location.hash = new URLSearchParams({ remove: device.key, reason: reason.value.trim() }));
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
    const hello = await desk("hello", { token: invitation }).catch((error) => (error.status === 401 ? null : Promise.reject(error)));
    if (hello) return show(invitation, () => enrol(invitation, hello, () => wake()));
    history.replaceState(null, "", location.pathname);
  }
  if (!synced || (await unsent())) {
    document.getElementById("whose").textContent = (await desk("hello")).admin;
    passkeyID = await get("passkey");
    await sync();
    synced = true;
  }
  const asked = new URLSearchParams([...address(), ["find", query.value]]);
  const current = screen === "cards" && entered === undefined && held?.asked === `${asked}`;
  const response = await request(`state?${asked}`, { held: current ? held.tag : undefined, patience: 8000 });
  if (response.status === 304) return;
  const state = await response.json();
  await show("cards", () => {
    display(above, cards, below, search);
    warm().catch(() => {}); // a tap tries again, and says what is wrong
  });
  showState(asked, state);
  held = { asked: `${asked}`, tag: response.headers.get("etag") };
}

async function fail(error) {
  synced = false;
  if (error.status === 401) return show("locked", () => showLocked(() => wake()));
  if (error.status === 403) return show("request", async () => showRequest((await desk("hello")).request, await get("key")));
  if (error.final) return alert("action", "bad", error.message);
  const { unsent: kept, bundle, dismissals } = (await get("deposit")) ?? {};
  const consequence = kept && (bundle || dismissals) ? "Your answer is kept on this phone, and does not count yet. Keep this page open" : "What is shown may be out of date";
  return `${error.message}. ${consequence}`;
}

onhashchange = () => {
  scrollTo(0, 0);
  wake();
};
document.onvisibilitychange = () => wake();

for (;;) {
  const woken = new Promise((resolve) => (wake = resolve));
  const trouble = await refresh().then(() => "", fail).catch((error) => error.message);
  alert("desk", "bad", trouble);
  cards.classList.toggle("stale", Boolean(trouble));
  await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, document.hidden ? 5000 : 1000))]);
}
