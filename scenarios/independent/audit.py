#!/usr/bin/env python3
"""A second opinion on a lab record: audit.py RECORD.jsonl.gz

It shares nothing with the lab's checker, and grants fewer excuses. It is for runs
that end whole and quiet, with every fault undone and every change approved.
"""
import bisect
import collections
import datetime
import gzip
import json
import math
import re
import sys

from terms import PROPOSING, Terms

NEVER = math.inf
SPREAD = 30  # seconds that a removal may take to reach a connected device
SETTLE = 5  # seconds that a device syncs after a start or a wake
REOPEN = 35  # seconds that a lapsed device may take to get past a false gateway and a false lease relay
SLACK = 0.3  # for a grant that was on its way when the network was cut
WORD = 2  # seconds that a withdrawal, or a signature that suspends, may take to reach a busy device
MOST = 3  # devices that one admin can suspend
NOTED = 1  # seconds that a device may take to note a bar on its disk
RECORDED = 4096  # bytes of a command's output that the record keeps

# Effects that change nobody's reach.
HARMLESS = {"flooding", "disk-lost", "disk-full", "disk-freed", "double-signed", "degraded", "stepped", "disturbed"}


class Moment:
    """Who runs, who behaves and who is cut from whom, between two faults or changes of vouchers."""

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


def says_no(command, change):
    """A command rejects the ids that follow "reject", and the one that follows --never-saved."""
    args = command["args"]
    return args[0] == "reject" and change in args or ("--never-saved", change) in zip(args, args[1:])


class Run:
    """A record, with its times in seconds since the scenario began."""

    def __init__(self, header, events):
        self.header = header
        self.zero = zero = next(e["at"] for e in events if e["kind"] == "began")
        self.of = collections.defaultdict(list)
        self.by = collections.defaultdict(list)
        for e in events:
            e["at"] = (e["at"] - zero) / 1e9
            for field in ("first_sent", "last_sent") if "span" in e else ():
                e["span"][field] = (e["span"][field] - zero) / 1e9
            for part in {"command", "transfer"} & set(e):
                e[part]["began"] = (e[part]["began"] - zero) / 1e9
            self.of[e["kind"]].append(e)
            for device in e["fault"].get("on", ()) if "fault" in e else [e.get("device")]:
                self.by[device].append(e)
        self.end = self.of["ended"][0]["at"]
        self.devices = {d["name"]: d for d in self.header["devices"]}
        self.commands = [e["command"] for e in self.of["ran"] if e["command"].get("admin")]
        for e in self.of["ran"]:
            e["command"].update(desk=e["device"], ended=e["at"])
        self.proposals = {c["stdout"].strip(): c for c in reversed(self.commands) if c["args"][0] in PROPOSING and c.get("stdout")}
        self.follow_log()
        self.moments = self.replay(events)
        self.spread = self.header.get("limits", {}).get("cut_off", SPREAD * 1e9) / 1e9
        self.removed = {e["peer"] for e in self.of["barred"]} & set(self.devices)
        unused = {d for d in self.devices if all(e["kind"] == "inspected" for e in self.by[d])}  # off throughout: nobody tried to start them
        self.honest = set(self.devices) - self.moments[-1].stolen - self.removed - unused
        self.orders = collections.defaultdict(list)  # who had each on disk, from when and until when
        for e in self.of["saved"]:
            if "peer" in e:
                self.orders[e["peer"]].append((e["device"], e["at"], self.disk_lasts(e["device"], e["at"])))
        self.final = {e["device"]: e["sample"] for e in self.of["sampled"] if e["sample"].get("label") == "final"}

    def follow_log(self):
        """Finds the terms at each position, when each was first accepted, and when each device held it."""
        self.terms = {self.header["position"]: Terms(self.header)}
        self.held = {d: [(e["at"], e.get("sample", e).get("position", 0)) for e in self.by[d] if e["kind"] in ("accepted", "started")]
                     for d in self.devices}
        self.logged = {}  # the position of each change
        for e in sorted(self.of["listed"], key=lambda e: e["position"]):
            terms = parent = self.terms[max(self.terms)]
            for name in e.get("names", ()):
                if name[:12] in self.proposals:
                    c = self.proposals[name[:12]]
                    seen = max(self.holds(c["desk"], c["began"]), 0, *(
                        o.get("position", 0) for o in self.by[c["desk"]] if o["kind"] == "saved" and o["at"] < c["began"]))
                    rivals = [self.proposals[other] for other, position in self.logged.items() if position > seen]
                    if c["args"][0] == "remove" or len(self.approvers(name[:12])) >= parent.needs(c["args"]) or not self.rejected(name[:12]):
                        terms = terms.after(c, parent, rivals)  # otherwise it may be logged only as cancelled
                    self.logged[name[:12]] = e["position"]
            if e["position"] > self.header["position"]:
                self.terms[e["position"]] = terms
        self.sealed = {p: min((e["at"] for e in self.of["accepted"] if e.get("position", 0) >= p), default=NEVER) for p in self.terms}
        self.sealed[self.header["position"]] = -NEVER
        self.vouchers = set().union(*(t.vouchers for t in self.terms.values()))  # at any time

    def position(self, at):
        """The newest position that any device had accepted at some time."""
        return max(p for p, sealed in self.sealed.items() if sealed <= at)

    def holds(self, device, at):
        """The position that device had accepted just before some time."""
        i = bisect.bisect(self.held[device], (at,))
        return self.held[device][i - 1][1] if i else 0

    def known(self, device, at):
        """The terms that device went by just before some time."""
        return self.terms.get(self.holds(device, at), self.terms[self.header["position"]])

    def rejected(self, change):
        """The commands that rejected change."""
        return [c for c in self.commands if says_no(c, change) and not c.get("exit")]

    def approvers(self, change, before=NEVER):
        """The admins whose last word was for change. A list that the record cut short is taken to name all that was proposed before it."""
        def names(c):
            listed = c["args"] == ["approve", "--all"] and (
                change in c.get("stderr", "") or len(c.get("stderr", "")) >= RECORDED and self.proposals[change]["began"] < c["began"])
            return listed or not says_no(c, change) and change in c["args"] or change in c.get("stdout", "")

        withdrawn = {c["admin"]: c["began"] for c in self.rejected(change) if c["ended"] + WORD < before}
        return {c["admin"] for c in self.commands if withdrawn.get(c["admin"], -NEVER) < c["began"] < before and names(c)}

    def vouched(self, device, moment):
        """The honest vouchers that honest devices connect device to, if they are a quorum."""
        terms = self.terms[self.position(moment.at)]
        near = moment.connected([device], self.members(moment) - moment.rogue) & terms.vouchers
        return near if len(near) >= terms.q else set()

    def during(self, start, end):
        return [m for m in self.moments if m.until > start and m.at < end]

    def comebacks(self, device):
        """When device started again, or woke."""
        asleep = False
        for e in self.by[device]:
            back = e["kind"] == "started" or asleep and effect(e) == "resumed"
            asleep = effect(e) == "suspended" or asleep and not back
            if back and e["at"] > 0:
                yield e["at"]

    def replay(self, events):
        moments = [Moment(-NEVER)]
        moments[0].away = set(self.devices)
        new_vouchers = {self.sealed[p] for p, t in self.terms.items() if t.vouchers != self.terms.get(p - 1, t).vouchers}
        for e in events:
            if e["kind"] not in ("fault", "started") and e["at"] not in new_vouchers:
                continue
            now = Moment(e["at"], moments[-1])
            moments[-1].until = now.at
            moments.append(now)
            if e["kind"] == "accepted":
                continue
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
    """A change is in the log once if enough admins approved it, and otherwise not. Waiting is no excuse, nor is a race, unless between reseats."""
    logged, commands = [name for e in run.of["listed"] for name in e.get("names", ())], run.commands
    times = {change: sum(name.startswith(change) for name in logged) for change in run.proposals}
    reseated = any(times[change] for change, c in run.proposals.items() if c["args"][0] == "reseat")
    for change, c in run.proposals.items():
        admins = run.approvers(change)
        wanted = int(len(admins) >= run.terms[run.position(c["began"])].needs(c["args"]))
        wanted = min(times[change], 1) if not wanted and run.rejected(change) else wanted  # as cancelled, which the other rules hold it to
        lost_race = c["args"][0] == "reseat" and reseated and not times[change]
        yield None if times[change] == wanted or lost_race else f"{c['args']}, approved by {len(admins)}, is in the log {times[change]} times"
    for change in sorted({c for o in commands for c in re.findall(r"^(\w{12}): (?:order complete; its entry is )?saved", o.get("stderr", ""), re.M)}):
        yield None if any(name.startswith(change) for name in logged) else f"an admin was told that {change} was saved, and the log lacks it"


def order(run):
    """A change that was reported saved is logged before one proposed a second later within reach of that desk. Removals may move (A4)."""
    place = {name[:12]: i for i, name in enumerate(name for e in run.of["listed"] for name in e.get("names", ()))}
    changes = {change for change, c in run.proposals.items() if change in place and c["args"][0] != "remove"}
    ran = [(e, e["command"]) for e in run.of["ran"]]
    for first in sorted(changes):
        saved = next((e for e, c in ran if f"{first}: saved" in c.get("stderr", "")), None)
        for e, c in ran if saved else ():
            later = c.get("stdout", "").strip()
            if later in changes and run.proposals[later] is c and c["began"] > saved["at"] + 1 and all(
                    e["device"] in m.connected([saved["device"]], run.members(m) - m.rogue) for m in run.during(saved["at"], saved["at"] + 1)):
                yield None if place[first] < place[later] else f"{c['args']} overtook {run.proposals[first]['args']}, which was saved"


def quorum(run):
    """Before anyone accepted a change, enough of the admins then in office had approved it."""
    for e in run.of["listed"]:
        for change in [name[:12] for name in e.get("names", ()) if name[:12] in run.proposals]:
            c, admins = run.proposals[change], run.approvers(change, run.sealed[e["position"]])
            if run.rejected(change) and len(admins) < run.terms[e["position"]].k and not e["removes"].get(next(n for n in e["names"] if n.startswith(change))):
                continue  # cancelled, so that follow_log gives it no effect
            judges = [run.terms[p] for p in range(run.position(c["began"]), e["position"])]
            good = any(len(admins & t.admins) >= t.needs(c["args"]) for t in judges)
            yield None if good else f"{c['args']} was accepted on the word of {sorted(admins)}"


def meant(run):
    """When a key was first barred, a quorum had signed against it and not taken that back."""
    for key in sorted({d for c in run.proposals.values() if c["args"][0] == "remove" for d in c["args"] if d in run.devices}):
        changes = [change for change, c in run.proposals.items() if c["args"][0] == "remove" and key in c["args"]]
        at = min(run.first(d, "barred", key) for d in run.devices)
        admins = set().union(*(run.approvers(change, at) for change in changes))
        asked = min(run.proposals[change]["began"] for change in changes)
        enough = any(len(admins & run.terms[p].admins) >= run.terms[p].k for p in range(run.position(asked), run.position(at) + 1))
        if at < NEVER:
            yield None if enough else f"{key} was barred at {at:.1f}s on the word of {sorted(admins)}"
        else:
            yield f"{key} was never barred, though {sorted(admins)} meant it" if enough else None


def standing(run):
    """Every honest device ends with the admins, thresholds, lease, role and networks that the commands give."""
    t = run.terms[max(run.terms)]
    for d in sorted(run.honest):
        s = run.final.get(d, {}).get("standing", {})
        got = (set(s.get("admins", ())), s.get("k"), s.get("v"), s.get("q"), s.get("lease"), s.get("voucher", False), set(s.get("networks", ())))
        want = (t.admins, t.k, len(t.vouchers), t.q, t.lease * 1e9, d in t.vouchers, t.networks[d])
        yield None if got == want else f"{d} ended with {got}, not {want}"


def agree(run):
    """At the end every honest device has the log's head, the same members and a lease.
    One that still lies or withholds sends nothing, so it cannot ask for a seal that it missed, and may end on an earlier entry."""
    mute = set()
    for fault in (e["fault"] for e in run.of["fault"]):
        if fault.get("verb") in ("lie", "withhold"):
            mute |= set(fault["on"])
        elif fault["effect"] == "behaving":
            mute -= set(fault.get("on", ()))
    log = {e["position"]: e["hash"] for e in run.of["listed"]}
    log.setdefault(run.header["position"], run.of["started"][0]["sample"].get("head"))
    head = max(run.of["listed"], key=lambda e: e["position"], default={"hash": "no entry was logged"})["hash"]
    members = collections.Counter(s.get("members") for s in run.final.values()).most_common(1)[0][0]
    for name in sorted(run.honest):
        s = run.final.get(name, {})
        stayed = name in mute and "head" in s and s["position"] == run.held[name][-1][1] and s["head"] == log.get(s["position"])
        good = (s.get("head") == head or stayed) and s["members"] == members and s["durable"] == s["position"] and not (
            s.get("lapsed") or s.get("frozen") or run.removed & set(s.get("present", ())))
        yield None if good else f"{name} ended as {s}"


def flowing(run):
    """Every flow that the rules allow between honest members works in the last ten seconds."""
    for sender, receiver in sorted({(e["device"], e["peer"]) for e in run.of["sent"]}):
        if {sender, receiver} <= run.honest and run.terms[max(run.terms)].allows(sender, receiver, "udp", 7):
            yield None if run.heard(receiver, {sender}, run.end - 10) else f"{receiver} no longer hears {sender}"


def obeys(run, device):
    """The periods in which device must go by each terms: from accepting them, or from coming back among Q vouchers after they were."""
    steps = run.held[device] + [(at, run.position(at - 1)) for at in run.comebacks(device)
                                if all(run.vouched(device, m) for m in run.during(at, at + SETTLE))]
    since, held = -NEVER, run.header["position"]
    for at, position in sorted(steps):
        if position > held and position in run.terms:
            yield since, at, held
            since, held = at, position
    yield since, NEVER, held


def rules(run):
    """No probe or transfer gets into an honest laptop that its networks and rules keep out."""
    sends = {(e["device"], e["peer"]) for e in run.of["sent"]}
    probes = lambda t, a, b: t.allows(a, b, "udp", 7) or (b, a) in sends and t.allows(b, a, "udp", 7)  # which looks like a reply
    transfers = lambda t, a, b: t.allows(a, b, "tcp", 9)
    for d in sorted(run.honest - run.vouchers):
        periods = list(obeys(run, d))
        tried = [(e["device"], transfers, e["transfer"]["began"], e["at"], e["transfer"].get("got")) for e in run.of["transferred"] if e["peer"] == d]
        tried += [(e["device"], probes, e["span"]["first_sent"], e["span"]["last_sent"], False) for e in run.of["sent"] if e["peer"] == d]
        tried += [(e["peer"], probes, e["span"]["first_sent"], e["span"]["last_sent"], True) for e in run.by[d] if e["kind"] == "heard"]
        for peer, allowed in {(t[0], t[1]) for t in tried if t[0] not in run.vouchers}:
            for start, end, position in periods:
                if allowed(run.terms[position], peer, d):
                    continue
                opened = min((run.sealed[p] for p in run.terms if p > position and allowed(run.terms[p], peer, d)), default=NEVER)
                end = min(end, opened - SETTLE)  # a packet may wait for its tunnel, and a seal for its sync
                inside = [t for t in tried if t[:2] == (peer, allowed) and start < end and t[2] < end and t[3 if allowed is probes else 2] > start]
                through = [t[3] for t in inside if t[4]]
                if inside:
                    yield f"{peer} reached {d} at {max(through):.1f}s, against entry {position}, binding from {start:.1f}s" if through else None


def holders(run, key, moment):
    """The devices that held the order against key on disk, and had kept that disk."""
    return {device for device, since, lost in run.orders[key] if since < moment.until <= lost}


def cut_off(run):
    """Connected for 30 s, or for the scenario's limit, to any holder of the order, by any honest route, a device has dropped the key."""
    for key in sorted(run.removed & set(run.final)):
        since, late = {}, {}
        signed = min((e["at"] for e in run.of["saved"] if e.get("peer") == key), default=NEVER)
        for m in run.moments:
            if m.until > signed:
                near = m.connected(holders(run, key, m), run.members(m) - m.rogue)
                since = {d: since.get(d, max(m.at, signed)) for d in near}
                late.update((d, t) for d, t in since.items() if t + run.spread < min(m.until, run.end) and d not in late)
        logged = removal_position(run, key)
        for d, t in sorted(late.items()):
            knew = min([run.first(d, "barred", key)] + [e["at"] for e in run.by[d] if e["kind"] == "accepted" and e.get("position", 0) >= logged])
            bad = knew > t + run.spread or run.heard(d, {key}, t + run.spread)
            yield f"{d} was connected from {t:.1f}s, and barred {key} at {knew:.1f}s" if bad else None


def removal_position(run, key):
    ids = tuple(c["stdout"].strip() for c in (e["command"] for e in run.of["ran"])
                if c["args"][0] == "remove" and key in c["args"] and c.get("stdout"))
    return min((e["position"] for e in run.of["listed"] if any(n.startswith(ids) for n in e.get("names", ()))), default=NEVER)


def returns(run):
    """A device that starts or wakes within reach of Q honest vouchers that hold an order never hears that thief."""
    for d in sorted(run.honest):
        for at in run.comebacks(d):
            syncing, q = run.during(at, at + SETTLE), run.terms[run.position(at)].q
            near = [run.vouched(d, m) for m in syncing]
            for key in sorted(run.removed):
                knowing = {v for v in holders(run, key, syncing[-1]) if run.first(v, "saved", key) < at - 1}
                if all(len(vouchers & knowing) >= q for vouchers in near) and run.heard(d, {key}, -NEVER):
                    through = run.heard(d, {key}, at, run.disk_lasts(d, at))
                    yield f"{d} came back at {at:.1f}s, and heard {key} until {through[-1]['at']:.1f}s" if through else None


def remembers(run):
    """A device that has barred a key for a second never hears it again, whatever its power does and however full its disk."""
    for d in sorted(run.honest):
        for e in [e for e in run.by[d] if e["kind"] == "barred"]:
            if not any(effect(o) == "down" and e["at"] < o["at"] < e["at"] + NOTED for o in run.by[d]) and e["peer"] in run.moments[-1].stolen:
                through = run.heard(d, {e["peer"]}, e["at"], run.disk_lasts(d, e["at"]))
                yield f"{d} barred {e['peer']} at {e['at']:.1f}s, and heard it at {through[-1]['at']:.1f}s" if through else None


def suspensions(run):
    """For each removal that had a signature under a quarantine: its devices, who may be suspended, and from when until when."""
    for change, c in run.proposals.items():
        terms = run.terms[run.position(c["began"])]
        if c["args"][0] == "remove" and terms.quarantine:
            named, noes = {d for d in c["args"] if d in run.devices}, run.rejected(change)
            ends = [no for i, no in enumerate(noes) if no["admin"] == c["admin"] or i + 1 >= terms.k]
            eligible = {d for d in named - terms.vouchers if terms.tags[d] & terms.quarantine}
            yield named, eligible, c, ends[0] if ends else {"began": NEVER, "ended": NEVER}


def suspends(run):
    """One signature stops the tagged laptops that it names, three at most and no other device, until it is withdrawn or a quorum rejects it."""
    allowed = collections.defaultdict(list)
    for named, eligible, c, end in suspensions(run):
        stopped = {e["peer"] for e in run.of["quarantined"] if e["peer"] in named}
        good = stopped <= eligible and len(stopped) == min(len(eligible), MOST)
        yield None if good else f"{c['args']} suspended {sorted(stopped)}"
        for key in sorted(stopped & eligible):
            allowed[key].append(c["began"])
            for d in sorted(run.honest - {key}):
                through = run.heard(d, {key}, c["ended"] + WORD, min(end["began"], run.end) - SLACK)
                yield f"{d} heard {key} at {through[0]['at']:.1f}s, though it was suspended at {c['ended']:.1f}s" if through else None
    for e in run.of["quarantined"]:
        if not any(since < e["at"] for since in allowed[e["peer"]]):
            yield f"{e['device']} suspended {e['peer']} at {e['at']:.1f}s, on nobody's word"


def releases(run):
    """Within 5 s of a release, or of its own return, each device that used to hear the suspended one hears it again."""
    for named, _, c, end in suspensions(run):
        for key in sorted(named - run.removed) if end["ended"] < NEVER else ():
            for d in sorted(d for d in run.honest if run.heard(d, {key}, -NEVER, c["began"])):
                since = max([end["ended"]] + [m.until for m in run.during(end["ended"], end["ended"] + SETTLE) if {d, key} & m.away])
                yield None if run.heard(d, {key}, since, since + SETTLE) else f"{d} did not hear {key}, which was released at {end['ended']:.1f}s"


def lapse(run):
    """Once no quorum can have vouched for it for L, sleep included, a non-voucher exchanges nothing with another."""
    for d in sorted(run.honest):
        sleeps = [(e["at"], e["fault"].get("skip", 0) / 1e9) for e in run.by[d] if e.get("fault", {}).get("verb") == "suspend"]
        since, worst, tested = None, None, False
        for m in run.moments[1:]:
            known, near = (run.known(d, m.at), run.known(d, m.until)), m.round_trip(d, set(run.devices) - m.away | {d})
            if any(d in t.vouchers or len(near & t.vouchers) >= t.q for t in known):
                since = None
                continue
            if since is None:
                since, lease = m.at, known[0].lease
            others = set(run.devices) - known[0].vouchers - known[1].vouchers
            slept = sum(skip for at, skip in sleeps if since <= at <= m.at)
            start, end = max(since + lease + SLACK - slept, m.at + SLACK), min(m.until, run.end) - SLACK
            if start >= end:
                continue
            tested = True
            for e in run.heard(d, others, start, end) + [e for o in others for e in run.heard(o, {d}, start, end)]:
                worst = f"{e['device']} heard {e['peer']} at {e['at']:.1f}s, though {d} was cut off from {since:.1f}s"
        if tested:
            yield worst


def reopens(run):
    """No device is lapsed after 35 s in touch with Q honest vouchers, whatever its gateway and lease relay do."""
    for d in sorted(run.honest):
        since = None
        for e in run.by[d] + run.of["ended"]:
            lapsed = e["kind"] == "lapsed" or e["kind"] == "started" and e["sample"].get("lapsed")
            if lapsed and since is None and e["at"] > 0:
                since = e["at"]
            elif since is not None and e["kind"] in ("leased", "started", "ended") and not lapsed:
                touch, late = None, None
                for m in run.during(since - REOPEN, min(e["at"], run.end)):
                    touch = (max(m.at, 0) if touch is None else touch) if run.vouched(d, m) else None
                    if touch is not None and m.until > since and touch + REOPEN < min(m.until, e["at"]):
                        late = f"{d} was in touch from {touch:.1f}s, and lapsed from {since:.1f}s to {e['at']:.1f}s"
                yield late
                since = None


def fresh(run):
    """If L exceeds 40 minutes, a device that has been in touch with Q honest vouchers for 35 s has 92% of it left."""
    for e in run.of["ran"]:
        if e["command"]["args"] == ["status", "--json"]:
            left = float(re.search(r'"lease_left": ?([\d.]+)', e["command"]["stdout"])[1])  # the record cuts long output short
            lease = run.known(e["device"], e["at"]).lease
            if lease > 2400 and all(run.vouched(e["device"], m) for m in run.during(e["at"] - REOPEN, e["at"])):
                yield None if 0.92 * lease <= left <= lease else f"{e['device']} had {left:.0f}s of {lease:.0f}s left at {e['at']:.1f}s"


def on_disk(run, device, key):
    """When device first had the removal of key on its disk: as an order, or as an entry."""
    logged = removal_position(run, key)
    announced = [e["at"] for e in run.by[device] if e["kind"] == "saved" and (e.get("peer") == key or e.get("position", 0) == logged)]
    # A power cut can come between the sync and its announcement.
    found = [e["at"] for e in run.by[device] if e["kind"] == "started" and e["sample"]["position"] >= logged]
    return min(announced + found, default=NEVER)


def receipts(run):
    """A receipt is from a device that had saved the order, all in reach give one, and the rest lapse by the time named."""
    for e in run.of["ran"]:
        c = e["command"]
        if c["args"][0] != "receipts":
            continue
        key, told = c["args"][1], json.loads(c["stdout"].partition(',"signatures":')[0] + "}")  # which the record cuts short
        asked = f"{e['device']} was told at {e['at']:.1f}s"
        for d in told["signed"]:
            yield None if on_disk(run, d, key) < e["at"] else f"{asked} that {d} had signed, before it had saved the order"
        if "--wait" in c["args"]:
            near = set.intersection(*(m.connected([e["device"]], run.members(m) - m.rogue) for m in run.during(c["began"] - SETTLE, e["at"])))
            for d in sorted(d for d in near if run.first(d, "saved", key) < c["began"]):
                yield None if d in told["signed"] else f"{asked} nothing of {d}, which was in reach"
        if "leases_end" in told:
            end = datetime.datetime.fromisoformat(told["leases_end"]).timestamp() - run.zero / 1e9
            for d in sorted(set(told["missing"]) & run.honest - run.vouchers):
                if end < run.first(d, "barred", key):
                    through = run.heard(d, set(run.devices) - run.vouchers, end, run.first(d, "barred", key))
                    yield f"{asked} that leases end at {end:.1f}s, and {d} heard a laptop at {through[-1]['at']:.1f}s" if through else None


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


def history(run):
    """A history that verifies ends on the log, no earlier than its gateway had announced. All that print the log as CSV begin alike."""
    log = {e["position"]: e["hash"] for e in run.of["listed"]}
    exports, csv = {}, None
    for e in run.of["ran"]:
        c = e["command"]
        if c["args"][:2] == ["export", "--history"]:
            exports[c["args"][2]] = e
        elif c["args"] == ["log", "--csv"]:
            csv = csv or c["stdout"]
            good = c["stdout"] == csv and csv.split("\n")[1].startswith("0,")
            yield None if good else f"{e['device']} printed another start of the log at {e['at']:.1f}s"
        elif c["args"][:3] == ["log", "verify", "--json"]:
            told, source = json.loads(c["stdout"]), exports.get(c["args"][-1], e)
            announced = max(p for at, p in run.held[source["device"]] if at < source["command"]["began"])
            good = told["position"] >= announced and (told["position"] == run.header["position"] or log.get(told["position"]) == told["head"])
            yield None if good else f"{source['device']} had announced entry {announced}, and its history verified as {told}"


def read(name):
    with gzip.open(name, "rt") as file:
        header, *events = map(json.loads, file)
    return header, events


def main():
    run, failed = Run(*read(sys.argv[1])), False
    for rule in (chain, landed, order, quorum, meant, standing, agree, flowing, rules, cut_off, returns, remembers, suspends, releases,
                 lapse, reopens, fresh, receipts, resume, history):
        cases = list(rule(run))
        breaches = [case for case in cases if case]
        failed |= bool(breaches)
        verdict = "FAIL" if breaches else "pass" if cases else "untested"
        print(f"{verdict:9}{rule.__name__:10}{len(cases)} cases, {len(breaches)} breaches", *breaches[:8], sep="\n    ")
    sys.exit(failed)


if __name__ == "__main__":
    main()
