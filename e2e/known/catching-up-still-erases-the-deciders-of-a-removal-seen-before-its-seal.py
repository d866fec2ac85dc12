#!/usr/bin/env python3
"""A voucher that is out of touch is where two admins remove a phone, so it sees the decision at first hand. The order is carried to the rest, which logs it
and 100 small changes. When the voucher is back within the hour, its audit names nobody, for good. CONTROL=1 has 5 changes."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
import csv
mesh(3); change("add", *map(join, ["gw2", "gw3", "gw4", "phone"]), "--network", "clinic")
for d in ("gw2", "gw3", "gw4"): up(d); leased(d)
change("voucher", "add", "gw2", "gw3", "gw4")
def synced(): need(until(lambda: status("gw2")["head"] == status()["head"], 40), "gw2 did not catch up")
def signers(d): return next((r["signers"] for r in csv.DictReader(q(d, "log", "--csv").stdout.splitlines()) if r["action"].startswith("remove phone")), None)
synced(); down("gw2"); sign(2, "approve", sign(1, "remove", "phone", at="gw2").id, at="gw2"); need("phone" not in devices("gw2"), "not barred")
carry("gw2", "gw"); need(until(lambda: "phone" not in devices() and not pending()), "the removal was not logged")
for i in range(5 if CONTROL else 100): change("edit", "gw3", "--untag" if i % 2 else "--tag", "t")
up("gw2"); synced(); need(until(lambda: signers("gw2") is not None, 30), "no row"); time.sleep(1)
for d in ("gw2", "gw"): say(d, repr(signers(d)), [l.strip() for l in q(d, "log", "--all").stdout.splitlines() if "phone" in l])
verdict(signers("gw2") != "admin1 admin2", f"admin1 and admin2 removed it at gw2, whose CSV names {signers('gw2')!r}")
