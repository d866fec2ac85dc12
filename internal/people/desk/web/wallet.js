// The page's two helpers: the desk, which keeps the vote record, and the signer in its worker.
//
// This browser stores the locked key, its token, and a copy of the record as the "deposit". That is
// marked unsent from a signing until the desk has answered it. Meanwhile its "answer" holds the taps,
// their cards' names and titles, and the record from before them, so that they can be shown and called back.
import { remember, rememberMishap } from "./answers.js";
import * as passkey from "./passkey.js";
import * as spare from "./spare.js";
import { get, put } from "./storage.js";

let worker;

export function signer(method, args, snapshot) {
  const { port1, port2 } = new MessageChannel();
  worker ??= new Worker("worker.js");
  worker.postMessage({ method, args, snapshot }, [port2]);
  return new Promise((resolve, reject) => {
    const fail = () => {
      worker = null; // the next call starts another
      reject(new Error("the part of this page that signs did not load"));
    };
    worker.addEventListener("error", fail);
    port1.onmessage = ({ data }) => (data.broken ? fail() : data.error ? reject(new Error(data.error)) : resolve(data.result));
  });
}

// request gives up on a desk that falls silent, before its answer or in the middle, but lets a long answer take its time.
export async function request(path, { token, body, held, patience = 20000, timer = new AbortController() } = {}) {
  const headers = { authorization: `Bearer ${token ?? (await get("token"))}`, "qmesh-link": (await get("link")) ?? "", "if-none-match": held ?? '""' };
  let timeout, response, data;
  const wait = () => {
    clearTimeout(timeout);
    timeout = setTimeout(() => timer.abort(), patience);
  };
  try {
    wait();
    response = await fetch(`api/${path}`, { method: body ? "POST" : "GET", body: body && JSON.stringify(body), headers, signal: timer.signal });
    const watched = response.body?.pipeThrough(new TransformStream({ transform: (chunk, out) => (wait(), out.enqueue(chunk)) }), { signal: timer.signal });
    data = await new Response(watched).arrayBuffer();
  } catch {
    throw Object.assign(new Error("this phone cannot reach your desk"), { outage: true });
  } finally {
    clearTimeout(timeout);
  }
  const text = () => new TextDecoder().decode(data);
  if (response.status >= 400) throw Object.assign(new Error(text().trim()), { status: response.status, outage: response.status === 503 });
  return { status: response.status, tag: response.headers.get("etag"), data, json: () => JSON.parse(text()) };
}

export const desk = async (path, options) => (await request(path, options)).json();

let loaded;

// load has the signer verify what the desk holds, unless it has already.
async function load() {
  const response = await request("snapshot", { held: worker && loaded });
  if (response.status === 304) return;
  const snapshot = new Uint8Array(response.data);
  loaded = undefined;
  await put({ verified: await signer("load", { key: await get("key"), verified: await get("verified") }, snapshot) });
  loaded = response.tag;
}

// warm does the slow part of signing while the admin reads.
export const warm = () => navigator.locks.request("record", load);

// stored also reads what the release before the vault kept.
const stored = async () => (await get("deposit")) ?? { revision: 1, record: await get("record"), bundle: await get("unsent"), unsent: true };

export const unsent = async () => (await stored()).unsent;

// unanswered returns the answer that the desk has yet to acknowledge, if there is one.
export const unanswered = async () => (await stored()).answer;

// loss says what became of a deposit that the desk refused. The desk takes one record for each revision, and remembers only the last.
function loss(mine, theirs, refusal) {
  if (mine.answer?.recalled) return theirs.record === mine.answer.recalled ? "the answer that you called back had already reached your desk" : "the answer that you called back may have reached your desk first";
  return theirs.revision === mine.revision && theirs.record !== mine.record ? `your last answer was not counted, because ${refusal}` : `your last answer may or may not have counted, because ${refusal}`;
}

// mishap fails a settling whose answer the desk did not take. The page casts its own votes again, if they are still owed.
async function mishap(answer, text) {
  if (answer?.cards.length === 0) return;
  await rememberMishap(answer ?? { cards: [""] }, "bad", text);
  throw Object.assign(new Error(text), { final: true });
}

let sending;

// settle leaves the desk and this browser with the same record, which is the later one. It notes what became of an answer.
async function settle() {
  const { answer, ...mine } = await stored();
  const { revision, record } = mine.unsent && mine.record ? { revision: 0 } : await desk("vault");
  if (!mine.record || revision >= mine.revision) return put({ deposit: { revision, record } });
  try {
    await request("vault", { body: mine, timer: (sending = new AbortController()), patience: 60000 });
  } catch (error) {
    if (error.status === 507 && answer) { // no vote of this answer has left, so the next starts from the record before it
      await put({ deposit: { revision: mine.revision - 1, record: answer.before } });
      return mishap(answer, error.message);
    }
    if (error.status !== 409) throw error;
    const { revision, record } = await desk("vault");
    await put({ deposit: { revision, record } });
    return mishap(answer, `${loss({ ...mine, answer }, { revision, record }, error.message)}. Look at it again: the page shows what counts`);
  }
  if (answer && !answer.recalled) await remember(answer);
  await put({ deposit: { revision: mine.revision, record: mine.record }, record: null, ...(mine.key?.sealed && { spareKept: true }) });
}

// recall stops an unsent answer. The record from before it takes its revision, so the desk refuses a copy that is still on its way.
export async function recall() {
  const recalled = navigator.locks.request("record", async () => {
    const { answer, revision, record } = await stored();
    if (answer && !answer.recalled) await put({ deposit: { revision, record: answer.before, unsent: true, answer: { ...answer, recalled: record } } });
  });
  const stopping = setInterval(() => sending?.abort(), 10); // whatever holds the lock may not have begun to send
  await recalled.finally(() => clearInterval(stopping));
}

// recallIfSettled calls back an approval that the desk has not had, if all that it answered has ceased to wait.
export async function recallIfSettled() {
  const { answer, revision } = await stored();
  if (!answer?.listed || answer.recalled || answer.taps.some((tap) => tap.rejects)) return;
  if ((await desk("vault")).revision >= revision) return;
  const { cards } = await desk("state");
  if (cards?.some((card) => answer.cards.includes(card.name))) return;
  await recall();
  await rememberMishap(answer, "warn", "the approval that was kept on this phone was not sent, because what it answered no longer waits");
}

export const sync = () => navigator.locks.request("record", settle);

// forRecovery is what lets a browser with empty storage get the key back, by its passkey or else by its spare link.
export async function forRecovery(key, lock) {
  if (lock.secret) return { key, passkey_token: await passkey.token(lock) };
  const secret = (await get("spare")) ?? crypto.randomUUID();
  await put({ spare: secret });
  return { key: await spare.seal(secret, key), passkey_token: await passkey.token({ secret }) };
}

// signAsking has the desk call the vouchers if a vote needs them. Silence holds back only that vote, and never a removal's order.
async function signAsking(args) {
  const signed = await signer("sign", args);
  if (!signed.ask_vouchers) return signed;
  const answering = await desk("answering", { patience: 8000 }).catch(() => null);
  return signer("sign", { ...args, answering: answering ?? [] });
}

// sign either fails and has signed nothing, or stores what sync is to deliver. It returns why part was held back.
// listed means that the cards are among those that wait, and not the admin's own proposals.
export function sign(lock, taps, cards, listed) {
  return navigator.locks.request("record", async () => {
    await settle();
    await load();
    const { revision, record } = await stored();
    const { held, answers, ...signed } = await signAsking({ lock, taps, record });
    const answer = { taps, cards: cards.map(({ name }) => name), titles: cards.map(({ title }) => title), at: Date.now(), listed, answers, before: record };
    await put({ deposit: { ...signed, ...(await forRecovery(await get("key"), lock)), revision: revision + 1, unsent: true, answer } });
    return held;
  });
}

// recover fetches the locked key into a browser that has only the passkey.
export async function recover() {
  const { id, lock } = await passkey.unlock();
  const token = await passkey.token(lock);
  const { key, revision, record } = await desk("vault", { token });
  await put({ key, token, passkey: id, verified: [], deposit: { revision, record } });
}

// recoverBySpare fetches the locked key into a browser that has only the spare link.
export async function recoverBySpare(secret) {
  if ((await get("spare")) === secret) return;
  const token = await passkey.token({ secret });
  const { key, revision, record } = await desk("vault", { token });
  await put({ key: await spare.open(secret, key), token, spare: secret, spareKept: true, passkey: null, verified: [], deposit: { revision, record } });
}
