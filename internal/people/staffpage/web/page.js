import { el, show } from "./dom.js";

const byId = (id) => document.getElementById(id);
const token = location.hash.slice("#token=".length);

// An Ended means that the program behind the page has gone. Another user could take its port, so the page then asks no more.
class Ended extends Error {}
// What was asked may still be done after a Silence.
class Silence extends Error {}

async function post(name, body, patience = 60_000) {
  const response = await fetch(`data/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(patience),
  }).catch((error) => {
    throw error.name === "TimeoutError" ? new Silence("this computer does not answer, and may still do what you asked") : new Ended();
  });
  if (response.status === 401) throw new Ended();
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

const verdict = ({ tone, heading, lines }) => el(`div.card.alert.${tone}`, el("h3", heading), (lines ?? []).map((line) => el("p", line)));
const sentence = (clause) => `${clause.charAt(0).toUpperCase()}${clause.slice(1)}.`;

function trouble(heading, error) {
  if (!(error instanceof Ended)) return verdict({ tone: "bad", heading: error instanceof Silence ? "No answer. Phone an admin" : heading, lines: [sentence(error.message)] });
  byId("forms").disabled = true;
  return verdict({ tone: "warn", heading: "This page has closed", lines: ["Open qmesh again from the computer's menu."] });
}

async function watch() {
  try {
    const connection = await post("connection", {}, 10_000);
    byId("whose").textContent = connection.name && `This computer is ${connection.name}`;
    show("connection", verdict(connection));
  } catch (error) {
    show("connection", trouble("Not known", error));
    if (error instanceof Ended) return;
  }
  setTimeout(watch, 2000);
}

// awaited holds, by container, the answer there that other devices have yet to confirm.
const awaited = {};

// follow returns an answer's card, and replaces that once other devices confirm it.
function follow(container, answer) {
  const askAgain = async () => {
    if (awaited[container] !== answer) return;
    const newer = await post("again", answer.again).catch((error) => (error instanceof Ended ? null : answer));
    if (!newer || awaited[container] !== answer) return;
    if (newer.again) setTimeout(askAgain, 2000);
    else show(container, verdict(newer));
  };
  awaited[container] = answer;
  if (answer.again) setTimeout(askAgain, 2000);
  return verdict(answer);
}

function clear(container) {
  delete awaited[container];
  show(container);
}

// onSubmit shows in a container what act returns, and lets the form be sent only once at a time.
function onSubmit(form, container, failure, act) {
  byId(form).onsubmit = async (event) => {
    event.preventDefault();
    const button = byId(form).querySelector("button");
    button.disabled = true;
    clear(container);
    show(container, await act().catch((error) => trouble(failure, error)));
    button.disabled = false;
    byId(container).scrollIntoView({ block: "nearest" });
  };
}

// A report holds 200 bytes, and an accented letter takes two.
byId("reason").oninput = ({ target }) => {
  const { read } = new TextEncoder().encodeInto(target.value, new Uint8Array(target.maxLength));
  if (read < target.value.length) target.value = target.value.slice(0, read);
};

let chosen;

function choose(device) {
  chosen = device;
  show("found");
  byId("chosen").replaceChildren(el("span", `Report ${device.name}`, device.owner && `, which belongs to ${device.owner}`));
  byId("report").hidden = false;
  byId("reason").value = "";
  byId("reason").focus();
}

onSubmit("find", "found", "Nothing could be looked up", async () => {
  byId("report").hidden = true;
  clear("reported");
  const { devices, more } = await post("find", byId("whom").value);
  if (devices.length === 0) {
    return verdict({ tone: "warn", heading: "No device found", lines: ["Try part of the name. For someone from another site, give the whole name or the staff number. A device that has been removed is found only by its own name. Otherwise phone an admin."] });
  }
  const offer = (d) => {
    const state = d.removed ? "already removed" : d.reported && "already reported, and waiting for the admins";
    const button = el("button.device", el("strong", d.name), el("span.muted", [d.owner, d.site, state].filter(Boolean).join(" · ")));
    return Object.assign(button, { type: "button", disabled: d.removed, onclick: () => choose(d) });
  };
  return [el("p.asked", "Choose the device that is missing:"), devices.map(offer), more > 0 && el("p.muted", `${more} more match, so give more of the name.`)];
});

onSubmit("report", "reported", "Not reported. Phone an admin", async () => {
  const answer = await post("report", { device: chosen.key, reason: byId("reason").value });
  byId("report").hidden = true;
  byId("reason").value = "";
  return follow("reported", answer);
});

onSubmit("removal", "removed", "The message was not accepted", async () => {
  const answer = await post("removal", byId("message").value);
  byId("message").value = "";
  return follow("removed", answer);
});

watch();
