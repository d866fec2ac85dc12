// Finding a device to remove, and saying why. The reason stays in its box until a removal is signed with it.
import { labels } from "./cards.js";
import { count, el, link } from "./common/dom.js";
import { action, field } from "./ui.js";

// entered is a search that is to open its device, if it finds just one.
let entered;
let changed = () => {};

const query = field("Name, owner, site or tag", { type: "search", oninput: () => {
  entered = undefined;
  changed();
} });
const reason = field("Why (optional)", { maxLength: 200, oninput: () => changed() });
const [heading, results, back] = [el("h2", "Remove a device"), el("div.stack"), el("p.back", link("#", "Back to all that waits"))];

export const form = el("form", heading, back, el("div.stack", query, reason), results, Object.assign(el("button"), { hidden: true }));
form.onsubmit = (event) => {
  event.preventDefault();
  document.activeElement.blur();
  if (!query.hidden) entered = query.value;
  changed();
};

export const onChange = (handle) => (changed = handle);
export const entering = () => entered !== undefined;

// terms returns what the desk needs to know of the two boxes.
export const terms = () => [["find", query.value], ["reason", reason.value.trim()]];

export function begin() {
  heading.scrollIntoView();
  query.focus({ preventScroll: true });
}

// withReason gives the approval of the chosen device the reason that is in the box, which its card may not show yet.
export function withReason(tap) {
  const typed = reason.value.trim();
  return typed && !tap.item && !tap.rejects && tap.device === chosen?.device && query.hidden ? { ...tap, reason: typed, shown: [typed] } : tap;
}

const choose = (device) => (location.hash = new URLSearchParams({ remove: device.key }));

// chosen is the device whose card was last open.
let chosen;

// show lists what a search has found, or leaves only the reason's box above the card of the device that was chosen.
export function show(asked, found, card) {
  const device = asked.get("remove"), settled = Boolean(device && (!card || card.answered || card.removed));
  const isAnothers = device && chosen && device !== chosen.device && reason.value === chosen.reason;
  if ((settled || isAnothers) && reason.value) {
    reason.value = "";
    changed();
  }
  if (device) chosen = { device, reason: reason.value };
  heading.hidden = query.hidden = results.hidden = Boolean(device);
  form.classList.toggle("chosen", Boolean(device));
  [back.hidden, reason.hidden] = [!device, settled];

  if (entered === asked.get("find") && found.total === 1) choose(found.devices[0]);
  if (entered === asked.get("find")) entered = undefined;
  const rest = found.total - (found.devices?.length ?? 0);
  const offer = (match) => Object.assign(action("button.device", [el("b", match.name), " ", labels(match, Infinity)], () => choose(match)), { type: "button" });
  const next = el("div.stack", (found.devices ?? []).map(offer),
    rest > 0 && el("p.muted", `${count(rest, "more device")}: add a word.`), !found.devices && query.value.trim() && el("p.muted", "No device matches."));
  if (!next.isEqualNode(results.firstChild)) results.replaceChildren(next);
}
