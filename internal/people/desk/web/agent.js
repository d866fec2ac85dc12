// The page of an admin whose key is at their agent. This browser then signs nothing: its passkey authorises one act at a time.
import { remember } from "./answers.js";
import { el } from "./common/dom.js";
import * as passkey from "./passkey.js";
import { get, put } from "./storage.js";
import { action, display } from "./ui.js";
import { desk } from "./wallet.js";

const challenge = (act) => desk("agent/challenge", { body: act });

// prove has the passkey answer the agent's challenge to an act.
async function prove(act, ceremony = passkey.assert) {
  const asked = await challenge(act);
  return { act, nonce: asked.nonce, credential: await ceremony(asked) };
}

// ownToken keeps the one that this browser has, so that a key of its own works until the agent's has replaced it.
const ownToken = () => navigator.locks.request("token", async () => {
  if (!(await get("token"))) await put({ token: crypto.randomUUID() });
  return get("token");
});

// refusals are what a desk says that has no agent, or whose agent has no such link or no passkey.
const refusals = [401, 405, 423];

// invitedKey returns the agent's key, if a link can still pair a passkey with it.
export const invitedKey = async (link) => challenge({ link, token: await ownToken() }).then(({ admin }) => admin, (error) => (refusals.includes(error.status) ? null : Promise.reject(error)));

// hasPasskey reports whether the desk has an agent that some passkey is paired with.
export const hasPasskey = async () => challenge({ token: await ownToken() }).then(() => true, () => false);

export function showPairing(link, key, done) {
  const pair = async () => {
    await desk("agent/admit", { body: await prove({ link, token: await ownToken() }, passkey.register) });
    navigator.storage.persist();
    done();
  };
  display(el("div.card",
    el("h3", "Pair this phone with your agent"),
    el("p", "Your agent keeps your key on your desk's machine. It signs an answer of yours only when you unlock this phone's passkey."),
    el("p", "Check that the command which printed this link named this key:"),
    el("p.fingerprint", key.slice(0, 12)),
    action("button.good", "Make a passkey", pair)));
}

// signIn lets in a browser that has only the passkey. It reports whether there is an agent to ask.
export async function signIn() {
  const proof = await prove({ token: await ownToken() }).catch((error) => (refusals.includes(error.status) ? null : Promise.reject(error)));
  if (proof) await desk("agent/admit", { body: proof });
  return Boolean(proof);
}

// A browser may send a tap twice by itself, so one whose unlock is spent may have counted, like one that the agent left unfinished.
const mayHaveCounted = [410, 502];

// authorise has the agent carry out one tap, and returns why part of it was held back. An error that is unsure may have
// counted, so the desk is asked what came of it. Since is a position of the log at which the card still waited.
export async function authorise(tap, card, since, unlocked) {
  const proof = await prove({ tap });
  unlocked();
  const keep = (answers) => remember({ taps: [tap], cards: [card.name], titles: [card.title], answers });
  const { held, answers } = await desk("agent/tap", { body: proof, patience: 60000 }).catch(async (error) => {
    const unsure = !error.status || mayHaveCounted.includes(error.status);
    if (unsure && !tap.rotates) await keep([{ lost: tap, removes: card.device && [card.device.key], since }]);
    const lost = new Error("your answer may not have arrived, since this phone lost touch with your desk. Once that answers, the card shows whether it counts");
    throw Object.assign(error.status ? error : lost, { unsure, lost: !error.status });
  });
  await keep(answers);
  return held;
}
