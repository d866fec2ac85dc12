#!/usr/bin/env python3
"""Shows that audit.py's rules can fail: falsify.py DIR

DIR holds the records of run.sh. Each case spoils one good record in one way, and
the rule that it names must then report a breach.
"""
import os
import sys

import audit

SECOND = 10**9


def find(events, **fields):
    return [e for e in events if all(e.get(k) == v for k, v in fields.items())]


def commands(events, verb):
    return [e["command"] for e in find(events, kind="ran") if e["command"]["args"][0] == verb]


def hear(events, device, peer, at):
    """Has device accept one probe from peer, some seconds into the scenario."""
    at = find(events, kind="began")[0]["at"] + at * SECOND
    events.append({"at": at, "kind": "heard", "device": device, "peer": peer, "span": {"first_sent": at, "last_sent": at}})


def drop(events, unwanted):
    unwanted = set(map(id, unwanted))
    events[:] = [e for e in events if id(e) not in unwanted]


def relabel(events, verb, old, new):
    """Puts one admin in another's place, on the first change that was proposed with verb."""
    for c in commands(events, "approve"):
        if c["admin"] == old and commands(events, verb)[0]["stdout"].strip() in c["args"]:
            c["admin"] = new


def retell(events, old, new):
    for c in commands(events, "receipts"):
        c["stdout"] = c["stdout"].replace(old, new, 1)


def swap_leases(events):
    ids = tuple(c["stdout"].strip() for c in commands(events, "set"))
    a, b = (e for e in find(events, kind="listed") if any(name.startswith(ids) for name in e.get("names", ())))
    a["names"], b["names"] = b["names"], a["names"]


def answer_all(events):
    for e in find(events, kind="transferred"):
        e["transfer"]["got"] = "a hash"


def shorten_export(events):
    """Any export may come before the first new entry, so this spoils the third, and has it begin just before it is verified."""
    before, _, after = (c for c in commands(events, "log") if c["args"][-1].endswith(".qmesh"))
    after["stdout"] = before["stdout"]
    export, = (c for c in commands(events, "export") if c["args"][-1] == after["args"][-1])
    export["began"] = after["began"]


def misreport(events, flag, old, new):
    c = [c for c in commands(events, "log") if c["args"][-1] == flag][-1]
    c["stdout"] = c["stdout"].replace(old, new, 1)


def sign_queue_twice(events):
    [c for c in commands(events, "approve") if "--all" in c["args"]][-1]["admin"] = "admin4"


def announce(events, kind, device, peer, at):
    events.append({"at": find(events, kind="began")[0]["at"] + at * SECOND, "kind": kind, "device": device, "peer": peer})


def bar_late(events, device, peer, by):
    find(events, kind="barred", device=device, peer=peer)[0]["at"] += by * SECOND
    drop(events, find(events, kind="accepted", device=device))


def suspend_a_fourth(events):
    for phone in ("ward-9", "ward-10", "ward-11", "ward-12"):
        announce(events, "quarantined", "ward-1", phone, 63)


def never_release(events):
    end = commands(events, "reject")[0]["began"]
    drop(events, [e for e in find(events, kind="heard", device="ward-2", peer="ward-6") if e["at"] > end])


# rule, scenario, what goes wrong, how
CASES = [
    ("chain", "reseat", "a device accepts another entry", lambda ev: find(ev, kind="accepted", device="clinic2-4")[-1].update(hash="0")),
    ("landed", "new-guard", "an approved change is not logged", lambda ev: find(ev, kind="listed")[-1].update(names=[])),
    ("order", "backlog", "two saved changes swap places", swap_leases),
    ("quorum", "new-guard", "a retired admin makes up the number", lambda ev: relabel(ev, "remove", "admin14", "admin1")),
    ("quorum", "reseat", "six admins reseat", lambda ev: relabel(ev, "reseat", "admin3", "admin4")),
    ("standing", "new-guard", "a device keeps an old admin",
     lambda ev: find(ev, kind="sampled", device="remote1-1")[-1]["sample"]["standing"]["admins"].append("admin1")),
    ("agree", "reseat", "an old voucher ends elsewhere", lambda ev: find(ev, kind="sampled", device="clinic5-gateway")[-1]["sample"].update(head="0")),
    ("flowing", "closed-doors", "cleared rules still block", lambda ev: drop(ev, find(ev, kind="heard", device="ward-7"))),
    ("rules", "closed-doors", "an old disk lets a probe in", lambda ev: hear(ev, "ward-3", "ward-9", 24)),
    ("rules", "closed-doors", "a sleeper goes by the old rules", lambda ev: hear(ev, "ward-1", "ward-9", 21)),
    ("rules", "closed-doors", "a forbidden transfer is answered", answer_all),
    ("cut_off", "stampede", "a thief is heard after 30 s", lambda ev: hear(ev, "ward1-9", "ward1-17", 70)),
    ("returns", "stampede", "a sleeper hears a thief", lambda ev: hear(ev, "ward1-2", "ward1-17", 41)),
    ("lapse", "reseat", "a probe passes before the reseat", lambda ev: hear(ev, "clinic2-4", "clinic2-5", 40)),
    ("reopens", "false-waits", "a false wait holds a device for good", lambda ev: drop(ev, find(ev, kind="leased", device="ward1-1"))),
    ("fresh", "bare-quorum", "a connected device has 91% left", lambda ev: commands(ev, "status")[-1].update(stdout='{"lease_left": 2240}')),
    ("receipts", "receipts", "a silent device is said to have signed", lambda ev: retell(ev, '"signed":[', '"signed":["silent-2",')),
    ("receipts", "receipts", "a device in reach is left out", lambda ev: retell(ev, '"clinic6-2",', "")),
    ("receipts", "receipts", "a lease outlasts the time named", lambda ev: hear(ev, "silent-1", "silent-2", 75)),
    ("resume", "stampede", "a restart forgets an entry", lambda ev: find(ev, kind="started", device="ward1-4")[-1]["sample"].update(position=0)),
    ("resume", "mid-burst", "a power cut loses a saved order", lambda ev: hear(ev, "ward1-5", "ward1-11", 36)),
    ("quorum", "auditors", "four admins sign a long queue", sign_queue_twice),
    ("agree", "auditors", "a device that ran is gone at the end", lambda ev: drop(ev, find(ev, kind="sampled", device="clinic2-2"))),
    ("history", "auditors", "an export lacks accepted entries", shorten_export),
    ("history", "auditors", "a history ends on another entry", lambda ev: misreport(ev, "--json", '"head":"', '"head":"0')),
    ("history", "auditors", "a CSV skips genesis", lambda ev: misreport(ev, "--csv", "\n0,", "\n1,")),
    ("cut_off", "side-door", "a second laptop carries nothing in", lambda ev: hear(ev, "ward2-5", "ward2-4", 160)),
    ("cut_off", "late-heal", "a heal of one site goes unnoticed", lambda ev: hear(ev, "north-hill2-1", "north-hill2-3", 175)),
    ("meant", "taken-back", "withdrawn signatures bar a device", lambda ev: announce(ev, "barred", "ward-2", "ward-3", 51)),
    ("meant", "taken-back", "a signature given again does not count", lambda ev: drop(ev, find(ev, kind="barred", peer="ward-5"))),
    ("remembers", "kept-bars", "a full disk forgets a bar", lambda ev: hear(ev, "ward1-2", "ward1-3", 45)),
    ("returns", "first-word", "a laptop starts on a thief's word", lambda ev: hear(ev, "hill-2", "hill-gateway", 36)),
    ("returns", "first-word", "a gateway wakes on a thief's word", lambda ev: hear(ev, "town9-gateway", "ward1-gateway", 29)),
    ("suspends", "suspects", "a sleeper hears a suspended phone", lambda ev: hear(ev, "ward-1", "ward-6", 23)),
    ("suspends", "suspects", "a gateway is suspended", lambda ev: announce(ev, "quarantined", "ward-1", "ward-gateway", 63)),
    ("suspends", "suspects", "one admin suspends four phones", suspend_a_fourth),
    ("suspends", "suspects", "four admins release a phone", lambda ev: hear(ev, "ward-2", "ward-7", 48)),
    ("releases", "suspects", "a withdrawal releases nothing", never_release),
    ("rules", "crossed", "a tag that was taken is given", lambda ev: hear(ev, "ward-1", "ward-4", 85)),
    ("rules", "crossed", "a rule outlives its rival's withdrawal", lambda ev: hear(ev, "ward-2", "ward-8", 85)),
    ("flowing", "crossed", "a merge drops a harmless grant", lambda ev: drop(ev, find(ev, kind="heard", device="ward-1", peer="ward-6"))),
    ("cut_off", "quick-heals", "a heal takes 8 s more", lambda ev: bar_late(ev, "wall-2", "wall-3", 8)),
    ("cut_off", "one-fault", "a dead gateway costs 2 s more", lambda ev: bar_late(ev, "ward2-2", "ward2-3", 2)),
]


def main():
    missed = False
    for rule, scenario, what, spoil in CASES:
        name = os.path.join(sys.argv[1], scenario, "record.jsonl.gz")
        if os.path.exists(name):
            header, events = audit.read(name)
            spoil(events)
            events.sort(key=lambda e: e["at"])
            caught = any(getattr(audit, rule)(audit.Run(header, events)))
            missed |= not caught
            print(f"{'caught' if caught else 'MISSED':9}{rule:10}{what}")
    sys.exit(missed)


if __name__ == "__main__":
    main()
