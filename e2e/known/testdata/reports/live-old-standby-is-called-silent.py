#!/usr/bin/env python3
"""A standby still runs 724c1cf4. Its gateway is down for a while and returns. The site stays degraded, its standby is not answering, though all are up. CONTROL=1 upgrades the standby too."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    DEFAULT[0] = old(); hub = found(); hub.stop(); DEFAULT[0] = BIN; hub.start(); need(until(hub.leased, 30), "no hub"); a = Site(); spare = Device("spare", a); spare.exe = BIN if CONTROL else old()
    gateway, pc, _, third = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("gateway", "pc")], (spare, "clinic-a"), (Device("gateway-b", Site()), "clinic-b"))
    change(hub, "voucher", "add", gateway, third); change(hub, "route", "add", gateway, a.net + ".0/24"); change(hub, "route", "add", spare, a.net + ".0/24", "--standby"); change(hub, "set", "lease", "2m"); level()
    row = lambda: next(l for l in hub.q("status", "--sites", must=False).stdout.splitlines() if l.startswith("clinic-a"))
    need(until(lambda: row().endswith("ok"), 60, 2), row()); gateway.stop(); until(lambda: "a gateway is not" in row(), 90, 2); say(row()); gateway.start(); sleep(85)
    need(spare.leased(), "the standby is down"); return "standby is not" in row(), row()
run(story)
