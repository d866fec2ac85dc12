// The key signs nothing on an older log than it has seen. So after signing, this browser keeps a copy of the log, in case every device loses it.
import { get, put } from "./storage.js";
import { desk, request } from "./wallet.js";

// rest is how many milliseconds pass after a failure.
const rest = 20000;
let busy;

async function level({ position, restored }) {
  const [kept, { revision, unsent } = {}] = [await get("logKept"), await get("deposit")];
  if (restored && kept?.position > position) return request("log", { body: await get("log") });
  if (unsent || revision === kept?.revision) return;
  const log = kept?.position >= position ? undefined : await desk("log");
  await put({ logKept: { position: (log ?? kept).position, revision }, ...(log && { log }) });
}

// followLog takes each state of the desk. Nothing waits for it.
export function followLog(state) {
  busy ??= level(state).catch(() => new Promise((resolve) => setTimeout(resolve, rest))).finally(() => (busy = undefined));
}
