// The page's two helpers: the desk, which carries things, and the signer in its worker, which judges them.
import { get, put } from "./storage.js";

const worker = new Worker("worker.js");

export function signer(method, args, snapshot) {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage({ method, args, snapshot }, [port2]);
  return new Promise((resolve, reject) => (port1.onmessage = ({ data }) => (data.error ? reject(new Error(data.error)) : resolve(data.result))));
}

async function request(path, { token, body, headers } = {}) {
  const authorization = `Bearer ${token ?? (await get("token"))}`;
  const response = await fetch(`api/${path}`, { method: body ? "POST" : "GET", body, headers: { authorization, ...headers } });
  if (response.status >= 400) throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
  return response;
}

const bytes = (base64) => Uint8Array.from(atob(base64), (c) => c.charCodeAt(0));

export const desk = async (path, options) => (await request(path, options)).json();

let loaded = '""';

// load has the signer verify what the desk holds, unless it has already.
export async function load() {
  const response = await request("snapshot", { headers: { "if-none-match": loaded } });
  if (response.status === 304) return;
  const snapshot = new Uint8Array(await response.arrayBuffer());
  await put({ verified: await signer("load", { key: await get("key"), verified: await get("verified") }, snapshot) });
  loaded = response.headers.get("etag");
}

export const look = async () => signer("look", { record: await get("record") });
export const removal = async (device, text) => signer("removal", { record: await get("record"), device, text });

// sign lets no signature out until the record of it is on the disk, and no other tab sign meanwhile.
export async function sign(lock, decision) {
  await load();
  const signed = await navigator.locks.request("record", async () => {
    const signed = await signer("sign", { lock, decision, record: await get("record") });
    await put({ record: signed.record, unsent: signed.bundle });
    return signed;
  });
  await send();
  for (const dismissal of signed.dismissals ?? []) await request("dismiss", { body: bytes(dismissal) });
  return signed.held;
}

// send hands the desk the last signatures, if it has yet to take them.
export async function send() {
  await navigator.locks.request("record", async () => {
    const unsent = await get("unsent");
    if (!unsent) return;
    try {
      await request("import", { body: bytes(unsent) });
    } catch (error) {
      if (error.status === 422) await put({ unsent: null }); // the record offers them again at the next signing
      throw new Error(`your signature is kept, but the desk has not taken it (${error.message})`);
    }
    await put({ unsent: null });
  });
}
