// The page's two helpers: the desk, which keeps the vote record, and the signer in its worker.
//
// This browser stores the locked key, its token, and a copy of the record as the "deposit". That is
// marked unsent from a signing until the desk has answered it.
import * as passkey from "./passkey.js";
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

// request gives up on a desk that does not begin to answer, but lets a long answer take its time.
export async function request(path, { token, body, held, patience = 20000 } = {}) {
  const headers = { authorization: `Bearer ${token ?? (await get("token"))}`, "if-none-match": held ?? '""' };
  const timer = new AbortController();
  const timeout = setTimeout(() => timer.abort(), patience);
  const response = await fetch(`api/${path}`, { method: body ? "POST" : "GET", body: body && JSON.stringify(body), headers, signal: timer.signal })
    .catch(() => Promise.reject(new Error("this phone cannot reach your desk")))
    .finally(() => clearTimeout(timeout));
  if (response.status >= 400) throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  return response;
}

export const desk = async (path, options) => (await request(path, options)).json();

let loaded;

// load has the signer verify what the desk holds, unless it has already.
async function load() {
  const response = await request("snapshot", { held: worker && loaded });
  if (response.status === 304) return;
  const snapshot = new Uint8Array(await response.arrayBuffer());
  loaded = undefined;
  await put({ verified: await signer("load", { key: await get("key"), verified: await get("verified") }, snapshot) });
  loaded = response.headers.get("etag");
}

// warm does the slow part of signing while the admin reads.
export const warm = () => navigator.locks.request("record", load);

// stored also reads what the release before the vault kept.
const stored = async () => (await get("deposit")) ?? { revision: 1, record: await get("record"), bundle: await get("unsent"), unsent: true };

export const unsent = async () => (await stored()).unsent;

// settle leaves the desk and this browser with the same record, which is the later one.
async function settle() {
  const mine = await stored();
  const { revision, record } = mine.unsent && mine.record ? { revision: 0 } : await desk("vault");
  if (!mine.record || revision >= mine.revision) return put({ deposit: { revision, record } });
  try {
    await request("vault", { body: mine, patience: 60000 });
  } catch (error) {
    if (error.status !== 409) throw error;
    await put({ deposit: await desk("vault").then(({ revision, record }) => ({ revision, record })) });
    throw Object.assign(new Error(`your last answer was not counted, because ${error.message}; look at it again`), { final: true });
  }
  await put({ deposit: { revision: mine.revision, record: mine.record }, record: null });
}

export const sync = () => navigator.locks.request("record", settle);

// forPasskey is what lets a browser with empty storage get the key back.
export const forPasskey = async (key, lock) => (lock.secret ? { key, passkey_token: await passkey.token(lock) } : {});

// sign either fails and has signed nothing, or stores what sync is to deliver. It returns why part was held back.
export function sign(lock, taps) {
  return navigator.locks.request("record", async () => {
    await settle();
    await load();
    const { revision, record } = await stored();
    const { held, ...signed } = await signer("sign", { lock, taps, record });
    await put({ deposit: { ...signed, ...(await forPasskey(await get("key"), lock)), revision: revision + 1, unsent: true } });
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
