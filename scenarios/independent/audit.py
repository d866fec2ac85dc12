#!/usr/bin/env python3
"""A second opinion on a lab record: audit.py RECORD.jsonl.gz

It shares nothing with the lab's checker, and grants fewer excuses. It is for runs
that end whole and quiet, with every fault undone and every change approved.
"""
import collections
import gzip
import json
import math
import re
import sys

NEVER = math.inf
SPREAD = 30  # seconds that a removal may take to reach a connected device
SETTLE = 5  # seconds that a device syncs after a start or a wake
SLACK = 0.3  # for a grant that was on its way when the network was cut

# Effects that change nobody's reach.
HARMLESS = {"flooding", "disk-lost", "disk-full", "disk-freed", "double-signed", "degraded", "stepped", "disturbed"}


class Moment:
    """Who runs, who behaves and who is cut from whom, between two faults."""

    def __init__(self, at, before=None):
        self.at, self.until = at, NEVER
        self.away, self.rogue, self.stolen = (set(getattr(before, f, ())) for f in ("away", "rogue", "stolen"))
        self.cuts = list(before.cuts) if before else []

    def blocked(self, a, b):
        def across(cut, x, y):
            return x in cut["on"] and (y in cut["to"] if cut.get("to") else y not in cut["on"])

        return any(across(c, a, b) or not c.get("one_way") and across(c, b, a) for c in self.cuts)

    def reach(self, sources, among, link):
        found = set(sources) & among
        queue = list(found)
        for a in queue:
            new = {b for b in among - found if link(a, b)}
            found |= new
            queue += new
        return found

    def connected(self, sources, among):
        """Follows links that work both ways, through any device of among."""
        return self.reach(sources, among - self.away, lambda a, b: not self.blocked(a, b) and not self.blocked(b, a))

    def round_trip(self, source, among):
        """Who could get a question from source and have it answered, by any route."""
        out = self.reach([source], among, lambda a, b: not self.blocked(a, b))
        return out & self.reach([source], among, lambda a, b: not self.blocked(b, a))


class Run:
    """A record, with its times in seconds since the scenario began."""

    def __init__(self, name):
        with gzip.open(name, "rt") as file:
            self.header, *events = map(json.loads, file)
        zero = next(e["at"] for e in events if e["kind"] == "began")
        self.of = collections.defaultdict(list)
        self.by = collections.defaultdict(list)
        for e in events:
            e["at"] = (e["at"] - zero) / 1e9
            for field in ("first_sent", "last_sent") if "span" in e else ():
                e["span"][field] = (e["span"][field] - zero) / 1e9
            self.of[e["kind"]].append(e)
            for device in e["fault"].get("on", ()) if "fault" in e else [e.get("device")]:
                self.by[device].append(e)
        self.end = self.of["ended"][0]["at"]
        self.lease = self.header["lease"] / 1e9
        self.devices = {d["name"]: d for d in self.header["devices"]}
        self.vouchers = {name for name, d in self.devices.items() if d.get("voucher")}
        v = len(self.vouchers)
        m = min(3, (v + 2) // 3)
        self.q = max(m, (v + min(m + 3, (v - 1) // 3)) // 2 + 1)
        self.moments = self.replay(events)
        self.removed = {e["peer"] for e in self.of["barred"]} & set(self.devices)
        self.honest = set(self.devices) - self.moments[-1].stolen - self.removed
        self.final = {e["device"]: e["sample"] for e in self.of["sampled"] if e["sample"].get("label") == "final"}

    def replay(self, events):
        moments = [Moment(-NEVER)]
        moments[0].away = set(self.devices)
        for e in events:
            if e["kind"] not in ("fault", "started"):
                continue
            now = Moment(e["at"], moments[-1])
            moments[-1].until = now.at
            moments.append(now)
            fault = e.get("fault") or {"effect": "resumed", "on": [e["device"]]}
            effect, on = fault["effect"], set(fault.get("on", ()))
            if effect in ("down", "paused", "suspended"):
                now.away |= on
            elif effect == "resumed":
                now.away -= on
            elif effect == "misbehaving":
                now.rogue |= on
            elif effect == "behaving":
                now.rogue -= on
            elif effect == "stolen":
                now.stolen |= on
            elif effect == "cut":
                now.cuts.append({**fault, "on": on})
            elif effect == "healed":
                now.cuts = [c for c in now.cuts if on and c["on"] != on]
            elif effect not in HARMLESS:
                sys.exit(f"FAIL record: no rule for a fault with the effect {effect}")
        return moments

    def heard(self, device, peers, start, end=NEVER):
        """The runs of probes that device accepted, with an end that was sent between start and end."""
        return [e for e in self.by[device] if e["kind"] == "heard" and e["peer"] in peers and start < end
                and e["span"]["last_sent"] > start and e["span"]["first_sent"] < end]

    def members(self, moment):
        """The honest devices, less those that have yet to be admitted."""
        return {d for d in self.honest if not self.devices[d].get("joining") or self.first(d, "accepted", None) <= moment.at}

    def disk_lasts(self, device, since):
        """When the disk that device had at some time was next lost."""
        return next((e["at"] for e in self.by[device] if e["at"] > since and effect(e) == "disk-lost"), NEVER)

    def first(self, device, kind, peer):
        return next((e["at"] for e in self.by[device] if e["kind"] == kind and e.get("peer") == peer), NEVER)


def effect(e):
    return e.get("fault", {}).get("effect")


# Each rule yields None for a case that passed, and a sentence for one that did not.


def chain(run):
    """Every entry accepted during the run is the one in the final log."""
    log = {e["position"]: e["hash"] for e in run.of["listed"]}
    for e in run.of["accepted"]:
        if e.get("position", 0) > run.header["position"] and e["device"] in run.honest:
            yield None if log.get(e["position"]) == e["hash"] else f"{e['device']} accepted an entry {e['position']} that the log lacks"


def landed(run):
    """A change is in the log if, and only if, k admins can have approved it. Waiting is no excuse."""
    logged = [name for e in run.of["listed"] for name in e.get("names", ())]
    commands = [e["command"] for e in run.of["ran"] if e["command"].get("admin")]
    for c in commands:
        change = c.get("stdout", "").strip()
        if c["args"][0] in ("add", "remove", "thaw") and change:
            admins = {o["admin"] for o in commands if change in o["args"] or change in o.get("stdout", "") + o.get("stderr", "")}
            times = sum(name.startswith(change) for name in logged)
            wanted = int(len(admins) >= run.header["quorum"])
            yield None if times == wanted else f"{c['args'][0]} {c.get('devices')}, approved by {len(admins)}, is in the log {times} times"
    for change in sorted({c for o in commands for c in re.findall(r"^(\w{12}): (?:cut off; its entry is )?saved", o.get("stderr", ""), re.M)}):
        yield None if any(name.startswith(change) for name in logged) else f"an admin was told that {change} was saved, and the log lacks it"


def agree(run):
    """At the end every honest device has the log's head, the same members and a lease."""
    head = max(run.of["listed"], key=lambda e: e["position"], default={"hash": "no entry was logged"})["hash"]
    members = collections.Counter(s.get("members") for s in run.final.values()).most_common(1)[0][0]
    for name in sorted(run.honest):
        s = run.final.get(name, {})
        good = s.get("head") == head and s["members"] == members and s["durable"] == s["position"] and not (
            s.get("lapsed") or s.get("frozen") or run.removed & set(s.get("present", ())))
        yield None if good else f"{name} ended as {s}"


def flowing(run):
    """Every flow between honest members of one network works in the last ten seconds."""
    for sender, receiver in sorted({(e["device"], e["peer"]) for e in run.of["sent"]}):
        if {sender, receiver} <= run.honest and set(run.devices[sender]["networks"]) & set(run.devices[receiver]["networks"]):
            yield None if run.heard(receiver, {sender}, run.end - 10) else f"{receiver} no longer hears {sender}"


def holders(run, key, moment):
    """The devices that held the order against key on disk, and had kept that disk."""
    return {e["device"] for e in run.of["saved"] if e.get("peer") == key and e["at"] < moment.until and not any(
        effect(o) == "disk-lost" and e["at"] < o["at"] < moment.until for o in run.by[e["device"]])}


def cut_off(run):
    """Connected for 30 s to any holder of the order, by any honest route, a device has dropped the key."""
    for key in sorted(run.removed & set(run.final)):
        since, late = {}, {}
        signed = min((e["at"] for e in run.of["saved"] if e.get("peer") == key), default=NEVER)
        for m in run.moments:
            if m.until > signed:
                near = m.connected(holders(run, key, m), run.members(m) - m.rogue)
                since = {d: since.get(d, max(m.at, signed)) for d in near}
                late.update((d, t) for d, t in since.items() if t + SPREAD < min(m.until, run.end) and d not in late)
        logged = removal_position(run, key)
        for d, t in sorted(late.items()):
            knew = min([run.first(d, "barred", key)] + [e["at"] for e in run.by[d] if e["kind"] == "accepted" and e.get("position", 0) >= logged])
            bad = knew > t + SPREAD or run.heard(d, {key}, t + SPREAD)
            yield f"{d} was connected from {t:.1f}s, and barred {key} at {knew:.1f}s" if bad else None


def removal_position(run, key):
    ids = tuple(c["stdout"].strip() for c in (e["command"] for e in run.of["ran"])
                if c["args"][0] == "remove" and key in c["args"] and c.get("stdout"))
    return min((e["position"] for e in run.of["listed"] if any(n.startswith(ids) for n in e.get("names", ()))), default=NEVER)


def returns(run):
    """A device that starts or wakes within reach of Q honest vouchers that hold an order never hears that thief."""
    for d in sorted(run.honest):
        asleep = False
        for e in run.by[d]:
            back = e["kind"] == "started" or asleep and effect(e) == "resumed"
            asleep = effect(e) == "suspended" or asleep and not back
            for key in sorted(run.removed - run.vouchers) if back and e["at"] > 0 else ():
                syncing = [m for m in run.moments if m.until > e["at"] and m.at < e["at"] + SETTLE]
                knowing = {v for v in run.vouchers & run.honest if run.first(v, "saved", key) < e["at"] - 1} & holders(run, key, syncing[-1])
                if all(len(m.connected([d], run.members(m) - m.rogue) & knowing) >= run.q for m in syncing) and run.heard(d, {key}, -NEVER):
                    through = run.heard(d, {key}, e["at"], run.disk_lasts(d, e["at"]))
                    yield f"{d} came back at {e['at']:.1f}s, and heard {key} until {through[-1]['at']:.1f}s" if through else None


def lapse(run):
    """Once no quorum can have vouched for it for L, sleep included, a non-voucher exchanges nothing with another."""
    others = set(run.devices) - run.vouchers
    for d in sorted(run.honest - run.vouchers):
        sleeps = [(e["at"], e["fault"].get("skip", 0) / 1e9) for e in run.by[d] if e.get("fault", {}).get("verb") == "suspend"]
        since, worst, tested = None, None, False
        for m in run.moments[1:]:
            if len(m.round_trip(d, set(run.devices) - m.away | {d}) & run.vouchers) >= run.q:
                since = None
                continue
            since = m.at if since is None else since
            slept = sum(skip for at, skip in sleeps if since <= at <= m.at)
            start, end = max(since + run.lease + SLACK - slept, m.at + SLACK), min(m.until, run.end) - SLACK
            tested |= start < end
            for e in run.heard(d, others, start, end) + [e for o in others for e in run.heard(o, {d}, start, end)]:
                worst = f"{e['device']} heard {e['peer']} at {e['at']:.1f}s, though {d} was cut off from {since:.1f}s"
        if tested:
            yield worst


def resume(run):
    """A daemon starts again, with all that it had announced as accepted or saved."""
    for d in sorted(run.honest):
        accepted, saved, barred = 0, set(), set()
        for e in run.by[d]:
            if effect(e) == "disk-lost":
                accepted, saved, barred = 0, set(), set()
            elif e["kind"] == "accepted":
                accepted = e.get("position", 0)
            elif e["kind"] == "saved" and "peer" in e:
                barred.add(e["peer"])
            elif e["kind"] == "saved":
                if e["hash"] in saved and not e.get("text"):
                    yield f"{d} had saved entry {e['position']}, and had to fetch it again at {e['at']:.1f}s"
                saved.add(e["hash"])
            elif e["kind"] == "unstarted":
                yield f"{d} would not start at {e['at']:.1f}s: {e['text']}"
            elif e["kind"] == "started" and e["at"] > 0:
                good = e["sample"]["position"] >= accepted and not run.heard(d, barred, e["at"], run.disk_lasts(d, e["at"]))
                yield None if good else f"{d} had accepted {accepted} and barred {barred}, and forgot some of that at {e['at']:.1f}s"


def main():
    run, failed = Run(sys.argv[1]), False
    for rule in (chain, landed, agree, flowing, cut_off, returns, lapse, resume):
        cases = list(rule(run))
        breaches = [case for case in cases if case]
        failed |= bool(breaches)
        verdict = "FAIL" if breaches else "pass" if cases else "untested"
        print(f"{verdict:9}{rule.__name__:9}{len(cases)} cases, {len(breaches)} breaches", *breaches[:8], sep="\n    ")
    sys.exit(failed)


if __name__ == "__main__":
    main()
