// Making the key, and asking the admins to enrol it.
import { hasPasskey, signIn } from "./agent.js";
import { el } from "./common/dom.js";
import * as passkey from "./passkey.js";
import { get, put } from "./storage.js";
import { action, display, field, sentence } from "./ui.js";
import { desk, forRecovery, recover, signer } from "./wallet.js";

const unlessUnknown = (error) => (error.status === 401 ? null : Promise.reject(error));

// greet returns the desk's greeting if a link can still pair a key. A restored desk first lets its own browser back in by that link.
export async function greet(invitation) {
  if (!/^\w+$/.test(invitation)) return null;
  const hello = await desk("hello", { token: invitation }).catch(unlessUnknown);
  if (!hello?.restored) return hello;
  await put({ link: invitation });
  return (await desk("hello").catch(unlessUnknown)) ? null : hello;
}

// pair gives the desk the key that was made for an invitation, and reports whether there is one. It is safe to repeat.
export async function pair(invitation) {
  if ((await get("invitation")) !== invitation) return false;
  display(el("p.card.muted", "Your key is made. Telling your desk…"));
  await desk("pair", { token: invitation, body: { key: (await get("key")).public, token: await get("token") } });
  return true;
}

// enrol calls done once this browser holds a key for the invitation. It makes only one, since the desk may have paired with it.
export async function enrol(invitation, { admin, log, restored }, done) {
  const words = field("Passphrase, 12+ characters", { type: "password", autocomplete: "new-password" });
  const again = field("The same again", { type: "password", autocomplete: "new-password" });
  const earlier = await get("key");
  const create = (lock, id) => navigator.locks.request("record", async () => {
    if ((await get("invitation")) === invitation) return;
    const { key, record } = await signer("create", { log, lock });
    await put({ spare: null, spareKept: false }); // an earlier key's link must not open this one
    const deposit = { revision: 1, record, unsent: true, ...(await forRecovery(key, lock)) };
    await put({ invitation, key, token: crypto.randomUUID(), passkey: id, verified: [], deposit });
    navigator.storage.persist();
  }).then(done);
  display(
    restored && el("div.card",
      el("h3", "Your desk was restored from a backup"),
      el("p", "If you have lost a phone since you made your key, make a new key below. Otherwise unlock the one that you have, or open your spare link in this browser."),
      action("button.good", "Unlock with my passkey", () => recover().then(done))),
    el("div.card",
      el("h3", `Make the key of ${admin}`),
      el("p", "The key is made here, and signs only when you unlock it."),
      earlier && el("p.warning", `This replaces the key ${earlier.public.slice(0, 12)} that this browser holds, for good.`),
      action("button.good", "Lock it with a passkey", async () => {
        const { id, lock } = await passkey.create(admin);
        await create(lock, id);
      })),
    el("form.card", el("p.muted", "Or, if this phone has no passkeys. You then get a spare link to keep."), words, again,
      action("button", "Lock it with a passphrase", async () => {
        if (words.value !== again.value) throw new Error("the two passphrases differ");
        await create({ passphrase: words.value.normalize() }, null);
      })),
    el("p.muted", `Whoever controls ${location.hostname}, or the machine behind it, could capture this key. It must serve no other admin.`));
}

// showLocked is told whether the page was opened by a pairing link that no longer works.
export async function showLocked(done, deadLink) {
  const atAgent = await hasPasskey();
  display(el("div.card",
    el("h3", "Unlock your approvals"),
    deadLink && el("p.warning", "That link has been used already, or is too old. If it was not you who used it, tell your IT lead at once."),
    el("p", "This browser is not paired with this desk. If you have a passkey, that lets it in."),
    action("button.good", "Unlock with my passkey", async () => {
      if (!(await signIn())) await recover();
      done();
    }),
    el("p.muted", atAgent ? "Otherwise ask your IT lead for a new link." : "If you locked your key with a passphrase, open your spare link. Otherwise ask your IT lead for a new link.")));
}

export const showNeedsLink = (why) => display(el("div.card", el("h3", "You need a new link"), el("p", sentence(why))));

// requestCard takes a greeting.
export const requestCard = ({ request, key }, title, why) => el("div.card",
  el("h3", title),
  el("p", why),
  el("code.request", request),
  action("button.good", "Copy the line", () => navigator.clipboard.writeText(request)),
  el("p", "Then phone each admin who approves it, and read them your key:"),
  el("p.fingerprint", key.slice(0, 12)));

export function showRequest(hello, spare) {
  if (hello.retired) {
    return display(el("div.card", el("h3", "The admins have retired your key"), el("p", "It signs nothing any more. If you are still an admin, ask your IT lead for a new link.")));
  }
  spare.querySelector("details")?.setAttribute("open", "");
  display(requestCard(hello, "Ask the admins to enrol your key",
    "Your key signs nothing until they have. Send this line to another admin."), spare);
}

export const successorCard = (successor) => successor && requestCard(successor, "Move to your agent's key",
  "The key in this browser works until the admins have replaced it. Send this line to another admin.");

// spareLink returns the card with the spare link, once the desk holds what that link opens.
export async function spareLink() {
  if (!(await get("spareKept"))) return null;
  const link = `${location.origin}/#spare=${await get("spare")}`;
  return el("details.card",
    el("summary", "Keep your spare link"),
    el("p", "A browser can lose your key: Safari does after a week without a visit. This link brings it back, still locked by your passphrase. Save it in your notes or password manager, and send it to nobody."),
    el("code.spare", link),
    action("button", "Copy my spare link", () => navigator.clipboard.writeText(link)));
}
