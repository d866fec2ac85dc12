// The rules and delegations in force, and who they let reach a target.
import { get, getList } from "./data.js";
import { el, moment, nothing, notice, number, pill, pills, table, zone } from "./dom.js";
import { expiryCheck, pager, whole } from "./lists.js";

const networksPage = 50, accessPage = 100; // the second as the server sends them
const period = () => Math.floor(Date.now() / expiryCheck);
const typed = (id) => document.getElementById(id).value.trim();

function delegation(g) {
  const spent = g.used >= g.uses;
  return [
    el("div.name", g.name), g.stopped ? pill(g.stopped, "bad") : g.remove_only ? "remove" : "add, edit, remove", pills(g.tags, 5), pills(g.networks, 3),
    spent ? pill(`all ${number(g.uses)}`, "bad") : `${number(g.used)} of ${number(g.uses)}`,
    g.ended ? pill(`ended ${moment(g.expires)}`, "bad") : moment(g.expires),
  ];
}

function rulesOf(n) {
  if (n.open) return el("span.muted", "No rules: its members reach each other freely, and nobody else gets in.");
  if (n.rules.length === 0) return el("span.muted", "Closed: nothing gets in.");
  return n.rules.map((r) => el("p", el("span.muted", `${r.number}. `), el("code", r.text), r.idle && [" ", pill("not in force now", "warn")]));
}

export async function rules(status, argument) {
  const { delegations, networks } = await getList(status, "rules", { find: typed("find-rule") }, [period(), status.waiting]);
  const start = Math.max(0, Math.min(whole(argument, 0), networks.length - 1));
  return [
    el("h2", "Delegations"),
    delegations?.length > 0 ? table(["Delegate", "May", "Tags", "Networks", "Used", "Ends"], delegations.map(delegation)) : nothing("Nothing is delegated."),
    el("h2", "Rules"),
    networks.length === 0 ? nothing("No network or rule matches.") : [
      table(["Into", "Allowed"], networks.slice(start, start + networksPage).map((n) => [el("div.name", n.name), rulesOf(n)])),
      pager("rules", start, networksPage, networks.length, "network"),
    ],
  ];
}

// The question outlasts a reload.
let question = JSON.parse(sessionStorage.getItem("question"));
for (const id of ["target", "at"]) document.getElementById(id).value = question?.[id] ?? "";
if (question) question.asked = Date.now();

// askAboutAccess takes the question that has been typed.
export function askAboutAccess() {
  question = { target: typed("target"), at: typed("at"), asked: Date.now() };
  sessionStorage.setItem("question", JSON.stringify(question));
}

const tones = { allowed: "good", uncertain: "warn" };

export async function access(status, argument) {
  if (!question?.target) return nothing("Name a device or a routed machine, with a port if you like, and press Enter. For a past time, open the console on a voucher.");
  const { target, at, asked } = question;
  const version = JSON.stringify(at ? asked : [asked, status.head, status.barred, status.quarantined, period()]);
  const answer = await get("access", { target, at, zone, version, start: whole(argument, 0) });
  if (answer.working) return nothing("Working it out…");
  if (answer.refused) return notice("warn", answer.refused);
  return [
    el("div.card", el("h3", answer.heading), answer.doubts.map((d) => el("p.muted", d.text))),
    answer.total > 0 && [
      table(["Device", "Key", "Owner", "Access", "Rule", "Notes"], answer.rows.map(([name, key, owner, sure, rule, notes]) =>
        [el("div.name", name), el("code.muted", key), owner, pill(sure, tones[sure]), el("code", rule), notes])),
      pager("access", answer.start, accessPage, answer.total, "source"),
    ],
  ];
}
