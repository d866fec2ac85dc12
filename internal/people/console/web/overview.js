// The first page: this device, what waits for the admins, and every site.
import { get } from "./data.js";
import { bar, count, el, few, link, nothing, number, pill, pills, table } from "./dom.js";

const shownChanges = 50;

// A healthy lease is renewed long before a quarter of it has gone.
const leaseTone = (left, length) => (left > 0.75 * length ? "good" : left > 0.25 * length ? "warn" : "bad");

const figure = (title, value, detail, tone = "") =>
  el("div.card", el("p.muted", title), el(`p.figure.${tone}`, value), el("p.muted", detail));

function figures(s) {
  const valid = s.lease !== "lapsed"; // one that is syncing has its time left
  const t = s.thresholds;
  const log = s.frozen ? "frozen" : s.saved > s.position ? `${number(s.saved - s.position)} more await a seal` : `head ${s.head.slice(0, 12)}`;
  return el("div.figures",
    figure("This device's lease", valid ? s.lease_span : "Lapsed", valid ? "until it lapses, unless renewed" : "only tunnels with vouchers work",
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
    : names.length >= needs ? pill("approved; waits for its turn", "good")
    : pill(`${names.length} of ${needs} signed`, "warn");
  return el("div.card",
    el("div.spread", el("h3", item.summary), stage),
    item.details?.length > 1 && Object.assign(
      el("details", el("summary", count(item.details.length, "line")), few(item.details, 200, (line) => el("p", line))), { id: `change-${item.id}` }),
    bar(names.length, needs, names.length >= needs ? "good" : "warn"),
    el("div.pills", names.map((name) => pill(`✓ ${name}`, "good")), admins.filter((name) => !names.includes(name)).map((name) => pill(name))),
    few(item.notes ?? [], item.holdup ? item.notes.indexOf(item.holdup) + 1 : Infinity, (note) => el("p", note)),
    el("p.muted", "Change ", el("code", item.id), item.next && [". Next: ", el("code", item.next)]));
}

const tones = { lapsed: "bad", dark: "bad", degraded: "warn", unknown: "", ok: "good" };
const unknown = () => el("span.muted", "unknown");
const vouchers = (site) => site.vouchers?.map((name) => el("div", name)) ?? "none";

function sites(s) {
  // Those in trouble come first. The rest keep their order, so that rows don't jump about.
  const rank = (site) => [...Object.keys(tones), ""].indexOf(site.health);
  const order = (a, b) => rank(a) - rank(b) || a.network.localeCompare(b.network, "en", { numeric: true });
  const health = (site) => (site.health ? el("div", pill(site.health, tones[site.health]), site.why && el("p.muted", site.why)) : unknown());
  const lease = ({ leases, lease_left: left }) => (left === null ? leases || unknown()
    : el("div.gauge", leases, bar(Math.round((100 * left) / s.lease_length), 100, leaseTone(left, s.lease_length))));
  return table(["Site", "Health", "Voucher", "Release", "Devices up", "Last heard", "Leases end within"], s.rows.toSorted(order).map((site) => [
    site.network, health(site), vouchers(site), site.release || unknown(), `${site.up || "?"} of ${number(site.devices)}`,
    site.heard || el("span.muted", "not yet"), lease(site),
  ]));
}

// Only vouchers are told which sites are dark, since that is where a stolen device would still get in.
function whereToLook(s) {
  const voucher = s.links?.find((peer) => peer.voucher)?.device ?? s.rows.find((site) => site.vouchers)?.vouchers[0];
  return [
    el("div.card", el("p", "This device is not a voucher, so it is not told which sites are dark."),
      el("p", "To see that, run ", el("code", "qmesh console"), " or ", el("code", "qmesh status --sites"), ` on a voucher${voucher ? `, such as ${voucher}` : ""}.`)),
    table(["Site", "Voucher", "Devices"], s.rows.map((site) => [site.network, vouchers(site), number(site.devices)])),
  ];
}

export async function overview(s) {
  if (s.removed) return nothing("The others no longer talk to this device, so what it knows is out of date.");
  if (!s.admins?.length) return nothing("This device does not hold the log yet.");
  // Explaining costs the device a copy of its membership, so ask only if there is something to explain.
  const busy = s.waiting > 0 || s.frozen;
  const waiting = busy ? await get("waiting") : {};
  const changes = waiting.changes ?? [], reported = s.reported ?? [];
  return [
    figures(s),
    s.failover && el("p.card", el("b", "Failover here: "), `${s.failover}.`),
    s.barred?.length > 0 && el("div.card.spread", el("div", pills(s.barred, 20, "bad")), link("#removals", "Cut off ahead of the log: see the receipts")),
    el("h2", "Waiting changes"),
    waiting.notes?.length > 0 && el("div.card", waiting.notes.map((note) => el("p", note))),
    reported.length > 0 && el("div.card", el("h3", "Reports that wait for the admins"), pills(reported, shownChanges, "bad"), el("p.muted", "Next: ", el("code", "qmesh pending"))),
    few(changes, shownChanges, (item) => change(item, s.admins)),
    changes.length + reported.length === 0 && nothing("Nothing waits for the admins."),
    s.rows?.length > 0 && [el("h2", "Sites"), s.voucher ? sites(s) : whereToLook(s)],
  ];
}
