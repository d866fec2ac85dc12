// Keeps the page that the address names up to date.
import { access, askAboutAccess, rules } from "./access.js";
import { get, takeToken } from "./data.js";
import { el, notice, number, show, zone } from "./dom.js";
import { devices, history } from "./lists.js";
import { overview } from "./overview.js";
import { removals } from "./removals.js";

const pages = new Map(Object.entries({ overview, devices, rules, access, removals, history }));
const every = 2000, typingPause = 150, slow = 1500;

document.getElementById("zone").textContent = `Times are shown and read in the zone ${zone}, unless they end in Z, which means UTC.`;

function alerts(s) {
  if (s.removed) return notice("bad", "This device has been removed.");
  return [
    s.frozen && notice("bad", el("strong", "The log is frozen. "), `There is proof against ${s.convicted.join(", ")}.`),
    !s.member && notice("warn", s.links?.length > 0 ? "This device is waiting for the admins to add it."
      : "This device is in touch with no other, so it cannot tell whether the admins have added it."),
    s.reported?.length > 0 && notice("bad", el("strong", "Reported, to be removed: "), `${s.reported.join(", ")}. Run qmesh pending.`),
    s.removing?.length > 0 && notice("bad", el("strong", "A removal waits for more admins: "), `${s.removing.join(", ")}.`),
    s.quarantined?.length > 0 && notice("bad", el("strong", "In quarantine: "), `${s.quarantined.join(", ")}.`),
    s.catch_up && notice("warn", `Catching up to position ${number(s.catch_up.target)}: ${s.catch_up.stage}, ${s.catch_up.done} of ${s.catch_up.total}.`),
    (s.warnings ?? []).map((text) => notice("warn", text)),
  ];
}

let timer;
let latest = 0;

async function refresh() {
  const turn = ++latest;
  clearTimeout(timer);
  takeToken();
  const [asked, argument = ""] = location.hash.slice(1).split("/");
  const name = pages.has(asked) ? asked : "overview";
  for (const section of document.querySelectorAll("section")) section.hidden = section.dataset.page !== name;
  for (const a of document.querySelectorAll("nav a")) a.ariaCurrent = a.hash === `#${name}` ? "page" : null;
  const late = setTimeout(() => turn === latest && show("trouble", notice("warn", el("strong", "Not up to date: "), "the daemon is slow to answer.")), slow);
  try {
    const status = await get("status").finally(() => clearTimeout(late));
    const view = await pages.get(name)(status, decodeURIComponent(argument));
    if (turn !== latest) return;
    document.title = `${status.name} · qmesh`;
    show("whose", `as seen by ${status.name} · read-only`);
    show("alerts", alerts(status));
    const current = show(`${name}-view`, view);
    show("trouble", !current && notice("warn", el("strong", "Not up to date: "), "this view stands still while text in it is selected."));
  } catch (error) {
    if (turn !== latest) return;
    show("trouble", notice("bad", el("strong", "Not up to date: "), error.message));
  }
  if (!document.hidden) timer = setTimeout(refresh, every);
}

addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
for (const [id, page] of [["search", "#devices"], ["find-rule", "#rules"]]) {
  document.getElementById(id).addEventListener("input", () => {
    window.history.replaceState(null, "", page);
    latest++; // an answer to the earlier words is of no use
    clearTimeout(timer);
    timer = setTimeout(refresh, typingPause);
  });
}
document.getElementById("question").addEventListener("keydown", ({ key }) => {
  if (key !== "Enter") return;
  askAboutAccess();
  show("access-view"); // it answers another question
  window.history.replaceState(null, "", "#access");
  refresh();
});
document.getElementById("removed").addEventListener("change", (event) => {
  show("removals-view"); // it is of another device
  location.hash = `removals/${encodeURIComponent(event.target.value.trim())}`;
  refresh(); // at once, so that no answer about the other is shown
});
refresh();
