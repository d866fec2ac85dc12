// What waits, signing it, and following what comes of it.
import { bar, count, el, few, number, pills } from "./common/dom.js";
import { action, alert, sentence } from "./ui.js";
import { desk } from "./wallet.js";

const describe = (device) => [el("b", device.name), " ", el("code.muted", device.key.slice(0, 12)), pills([device.networks, device.tags].flat().filter(Boolean), 6)];

export const deviceButton = (device, choose) => action("button.device", describe(device), choose);

const title = ({ removes }) => (removes?.length === 1 ? `Remove ${removes[0].name}` : removes ? `Remove ${count(removes.length, "device")}` : "A change");

// A Card shows one item as the signer described it. Only its progress comes from the desk.
export class Card {
  constructor(item, decide) {
    this.item = item;
    this.progress = el("div.stack.progress");
    this.buttons = el("div.stack");
    this.decide = decide;
    // publishedAt is since when the desk should know of the item.
    this.publishedAt = item.stage ? 0 : Infinity;
    const [shown, more] = [item.details.slice(0, 12), item.details.slice(12)];
    const list = (lines) => el("ul", lines.map((line) => el("li", line)));
    this.node = el(item.removes ? "div.card.alert.bad" : "div.card",
      el("div.spread", el("h3", title(item)), el("code.muted", item.id)),
      item.removes?.length === 1 && pills([item.removes[0].networks, item.removes[0].tags].flat().filter(Boolean), 6),
      list(shown), more.length > 0 && el("details", el("summary", `and ${count(more.length, "more line")}`), list(more)),
      (item.effects ?? []).map((effect) => el("p.muted", effect)),
      few(item.conflicts ?? [], 5, (conflict) => el("p.card.alert.warn", `Conflict: ${conflict}.`)),
      this.progress, this.buttons);
    this.offer(item.removes ? "" : undefined);
    this.showSignatures(item);
  }

  // offer shows the buttons. hold is why not to approve: empty for no reason, and undefined until that is known.
  offer(hold = this.hold) {
    const { item } = this;
    this.hold = hold;
    const open = item.stage !== "saved" && !this.settled && (item.wanted || !item.order?.complete);
    const urgent = item.removes && !item.order?.complete;
    const label = item.approved ? "Sign again" : urgent ? "Approve the removal" : item.removes ? "Sign it into the log" : "Approve";
    const approve = action(urgent ? "button.bad" : "button.good", label, () => this.decide({ approve: [this] }));
    approve.disabled = hold !== "";
    this.buttons.replaceChildren(el("div.stack", open && [
      hold && el("p.card.alert.warn", sentence(hold)),
      item.rejected && el("p.muted", "You rejected it."),
      item.approved && !item.wanted && el("p.muted", "You approved it."),
      (item.wanted || item.rejected) && approve,
      (item.stage || item.report) && !item.rejected && !item.order?.complete && action("button.quiet", item.approved ? "Take my approval back" : item.stage ? "Reject" : "It is a false alarm", () => this.decide({ reject: [this] })),
    ]));
  }

  // What only a report asks for, or what conflicts with another change, takes a tap of its own.
  get approvable() {
    return this.item.wanted && this.hold === "" && !this.settled && !this.item.conflicts && !this.item.report;
  }

  showSignatures({ signed, needs, order, stage, suspended }) {
    if (!stage) return;
    const names = order?.signed ?? signed ?? [];
    const need = order?.needs ?? needs;
    this.progress.replaceChildren(bar(names.length, need, "warn"),
      el("p", stage === "saved" ? "Signed by a quorum, and waiting for its seal." : `Signed by ${names.length} of the ${need} admins that it needs${names.length ? `: ${names.join(", ")}` : ""}.`));
    if (suspended?.length) this.progress.append(el("p", el("b", "Suspended at this desk, until the quorum decides.")));
  }

  // follow takes the desk's word of the item as of askedAt. That is missing once it no longer waits.
  async follow(now, askedAt) {
    // A card that shrank would slide another's button under a finger.
    this.node.style.minHeight = `${this.node.offsetHeight}px`;
    if (now && !now.order?.complete) {
      if (this.settled) {
        this.settled = false;
        this.offer();
      }
      return this.showSignatures(now);
    }
    if (!now && askedAt < this.publishedAt) return;
    const owed = now && now.stage !== "saved" && this.item.wanted && this.item.order?.complete;
    if (!this.settled && !owed) {
      this.settled = true;
      this.offer();
    }
    if (!this.item.removes) return this.progress.replaceChildren(el("p", "It no longer waits."));
    if (!this.done) await this.showReceipts();
  }

  async showReceipts() {
    const devices = this.item.removes.slice(0, 5);
    const receipts = await Promise.all(devices.map((d) => desk(`receipts?key=${d.key}`).catch(() => null)));
    this.done = receipts.every((r) => r && r.signed === r.total);
    if (this.done) this.node.className = "card alert good";
    this.progress.replaceChildren(el("div.stack", receipts.map((r, i) => !r ? el("p", `It no longer waits, and ${devices[i].name} is not cut off.`) : [
      bar(r.signed, r.total, "good"),
      el("p", el("b", `${devices[i].name} is cut off at ${number(r.signed)} of ${count(r.total, "device")}.`)),
      r.unheard?.length > 0 && el("p.muted", "Not heard from: ", few(r.unheard, 8, (site) => `${site} `)),
    ])));
  }
}

export function warnIfAlone(linked) {
  alert("alone", "warn", linked ? "" : "this desk reaches no other device, so it may have missed changes, and nobody else gets what you sign until it does");
}
