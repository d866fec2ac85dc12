#!/usr/bin/env python3
"""A laptop of the fourth release is off during the switch and the next 33 entries. When it returns it has a link, and lapses, but never says that it needs an upgrade.
Its status blames the uplink. CONTROL=1: it is only three entries behind."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh(3, "--lease", "30s"); enrol("laptop"); level(*daemons); down("laptop"); upgrade("gw"); leased("gw"); change("set", "format", 4)
for n in range(2 if CONTROL else 33): change("edit", "gw", "--tag", f"t{n}")
up("laptop"); told = until(lambda: any("upgrade" in w for w in status("laptop")["warnings"]), 60); s = status("laptop"); q("laptop", "status", show=True)
need(s["links"], "the laptop has no link"); say(s["counters"].get("refusals"), *open("laptop.log").readlines()[-4:])
verdict(not told, f"told to upgrade: {told}; its lease is {s['lease']}")
