// Counts the receipts of removals in turn, so that the list can say which are unfinished.
import { get } from "./data.js";

const pause = 500, recountAfter = 5000, interest = 10_000;
// A count brings a receipt from every device. This many fit a thin uplink, and the 16,384 places in which a voucher keeps them.
const receiptsUnasked = 16_000, mostUnasked = 500;

// counts holds the last count of each removal, by its key. One that failed has only its time.
const counts = new Map();
let wanted = [], wantedUntil = 0, running = false;

// unasked returns how many of the newest removals are counted before the reader chooses them.
export const unasked = (members) => Math.min(mostUnasked, Math.floor(receiptsUnasked / members));

// countOf returns how many devices had signed and how many were missing, and when, if that is known.
export const countOf = ({ key }) => counts.get(key)?.count;

// keep notes some receipts, unless devices are still about to answer. It reports whether it did.
export function keep({ key, signed, missing, counting, unconfirmed }) {
  if (counting && missing?.length > 0) return false;
  counts.set(key, { tried: Date.now(), count: { signed: signed?.length ?? 0, missing: missing?.length ?? 0, unconfirmed, at: Date.now() } });
  return true;
}

const tried = ({ key }) => counts.get(key)?.tried ?? 0;
const due = (removal) => countOf(removal)?.missing !== 0 && Date.now() - tried(removal) > recountAfter;

// follow counts some removals for a while, and again until each is complete. It takes one at a time, because asking sets the vouchers gathering.
export async function follow(removals) {
  [wanted, wantedUntil] = [removals, Date.now() + interest];
  if (running) return;
  running = true;
  for (let removal; Date.now() < wantedUntil; await new Promise((done) => setTimeout(done, pause))) {
    removal ??= wanted.filter(due).sort((a, b) => tried(a) - tried(b))[0];
    if (removal && (await ask(removal))) removal = undefined;
  }
  running = false;
}

// ask reports whether a removal's turn is over.
async function ask(removal) {
  try {
    return keep(await get("receipts", { device: removal.key }));
  } catch {
    counts.set(removal.key, { ...counts.get(removal.key), tried: Date.now() });
    return true;
  }
}
