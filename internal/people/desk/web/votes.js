// A phone has no agent, so an open page casts the votes that put decided changes into the log. It approves nothing.
import { sign, unsent } from "./wallet.js";

// lock is what unlocked the key for the last tap. It is only ever in memory, and only while a change waits.
let lock;
// turn is the last state of the log that a vote was owed in, and timer waits to cast that.
let turn, timer;

// spread is in milliseconds. Pages wait for different parts of it, so that they seldom draft rival entries.
const spread = 3000;

export const lend = (unlocked) => (lock = unlocked);

// followVotes takes each state of the desk. It calls signed when there is something to deliver.
export function followVotes({ owed, waits }, signed) {
  if (!waits) lock = undefined;
  if (!lock || owed?.read === turn) return;
  clearTimeout(timer);
  turn = owed?.read;
  const cast = async () => {
    if (!lock || (await unsent())) throw new Error("not now");
    await sign(lock, [owed], []);
  };
  if (owed) timer = setTimeout(() => cast().then(signed, () => (turn = undefined)), Math.random() * spread); // the card's button says what is wrong
}
