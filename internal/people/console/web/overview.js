// The first page: this device, what waits for the admins, and every site.
import { get } from "./data.js";
import { bar, count, el, few, link, nothing, number, pill, pills, span, table } from "./dom.js";

const shownChanges = 50;

// A healthy lease is renewed long before a quarter of it has gone.
const leaseTone = (left, length) => (left > 0.75 * length ? "good" : left > 0.25 * length ? "warn" : "bad");

const figure = (title, value, detail, tone = "") =>
  el("div.card", el("p.muted", title), el(`p.figure.${tone}`, value), el("p.muted", detail));

function figures(s) {
  const valid = s.lease === "valid";
  const t = s.thresholds;
  const log = s.frozen ? "frozen" : s.saved > s.position ? `${number(s.saved - s.position)} more await a seal` : `head ${s.head.slice(0, 12)}`;
  return el("div.figures",
    figure("This device's lease", valid ? span(s.lease_left) : "Lapsed", valid ? "until it lapses, unless renewed" : "only tunnels with vouchers work",
      valid ? leaseTone(s.lease_left, s.lease_length) : "bad"),
    figure("Accepted position", number(s.position), log, s.frozen ? "bad" : ""),
    figure("Devices", number(s.members), `${count(t.v, "voucher")}; a seal needs ${t.q}`),
    figure("Admins", `${t.k} of ${s.admins?.length ?? 0}`, "must sign each change"));
}

function change(item, admins) {
  const order = item.order?.decides ? item.order : undefined; // an order decides no grant
  const { signed, needs } = order ?? item;
  const names = signed ?? [];
  const stage = order?.complete ? pill("cut off; not logged yet", "good")
    : item.stage === "saved" ? pill("approved; waits for the seal", "good")
    : pill(`${names.length} of ${needs} signed`, "warn");
  return el("div.card",
    el("div.spread", el("h3", item.summary), stage),
    item.details?.length > 1 && Object.assign(
      el("details", el("summary", count(item.details.length, "line")), few(item.details, 200, (line) => el("p", line))), { id: `change-${item.id}` }),
    bar(names.length, needs, names.length >= needs ? "good" : "warn"),
    el("div.pills", names.map((name) => pill(`✓ ${name}`, "good")), admins.filter((name) => !names.includes(name)).map((name) => pill(name))),
    (item.notes ?? []).map((note) => el("p", note)),
    el("p.muted", "Change ", el("code", item.id), item.next && [". Next: ", el("code", item.next)]));
}

function sites(s) {
  const left = (site) => site.lease_left ?? -1;
  // Those in trouble come first. The rest keep their order, so that rows don't jump about.
  const rank = (site) => ["lapsed", "dark", "degraded", "ok", undefined].indexOf(site.health);
  const tones = { ok: "good", degraded: "warn", dark: "bad", lapsed: "bad" };
  const unheard = (site) => site.health === "degraded" && site.heard === null; // as after this voucher has started
  const health = (site) => (site.health && !unheard(site) ? el("div", pill(site.health, tones[site.health]), site.why && el("p.muted", site.why)) : el("span.muted", "unknown"));
  const order = (a, b) => rank(a) - rank(b) || a.network.localeCompare(b.network, "en", { numeric: true });
  const lease = (site) => site.lease_left === null || site.heard === null ? el("span.muted", "unknown")
    : left(site) <= 0 ? pill("lapsed, if cut off", "bad")
    : el("div.gauge", span(left(site)), bar(Math.round((100 * left(site)) / s.lease_length), 100, leaseTone(left(site), s.lease_length)));
  return table(["Site", "Health", "Voucher", "Release", "Devices up", "Last heard", "Leases end within"], s.sites.toSorted(order).map((site) => [
    site.network, health(site), site.voucher || "none", site.release ?? el("span.muted", "unknown"),
    `${site.up === null ? "?" : number(site.up)} of ${number(site.devices)}`,
    site.heard === null ? el("span.muted", "not yet") : `${span(site.heard)} ago`,
    lease(site),
  ]));
}

// Only vouchers are told which sites are dark, since that is where a stolen device would still get in.
function whereToLook(s) {
  const voucher = s.links?.find((peer) => peer.voucher)?.device ?? s.sites.find((site) => site.voucher)?.voucher;
  return [
    el("div.card", el("p", "This device is not a voucher, so it is not told which sites are dark."),
      el("p", "To see that, run ", el("code", "qmesh console"), " or ", el("code", "qmesh status --sites"), ` on a voucher${voucher ? `, such as ${voucher}` : ""}.`)),
    table(["Site", "Voucher", "Devices"], s.sites.map((site) => [site.network, site.voucher || "none", number(site.devices)])),
  ];
}

export async function overview(s) {
  if (!s.admins?.length) return nothing("This device does not hold the log yet.");
  // Explaining costs the device a copy of its membership, so ask only if there is something to explain.
  const busy = s.waiting > 0 || s.frozen;
  const waiting = busy ? await get("waiting") : {};
  const changes = waiting.changes ?? [], reported = s.reported ?? [];
  return [
    figures(s),
    s.barred?.length > 0 && el("div.card.spread", pills(s.barred, 20, "bad"), link("#removals", "Cut off ahead of the log: see the receipts")),
    el("h2", "Waiting changes"),
    waiting.notes?.length > 0 && el("div.card", waiting.notes.map((note) => el("p", note))),
    reported.length > 0 && el("div.card", el("h3", "Reports that wait for the admins"), pills(reported, shownChanges, "bad"), el("p.muted", "Next: ", el("code", "qmesh pending"))),
    few(changes, shownChanges, (item) => change(item, s.admins)),
    changes.length + reported.length === 0 && nothing("Nothing waits for the admins."),
    s.sites?.length > 0 && [el("h2", "Sites"), s.voucher ? sites(s) : whereToLook(s)],
  ];
}
