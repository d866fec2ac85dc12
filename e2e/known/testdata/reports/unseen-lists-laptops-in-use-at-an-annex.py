#!/usr/bin/env python3
"""Six laptops of clinic-a work on another LAN, and fetch from its archive every 3 s. devices --unseen 60s lists them: only the daily check-in reaches their gateway, as for 12h. CONTROL=1 puts them on its LAN."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub = found(); a = Site(); b = a if CONTROL else Site()
    gateway, archive, *laptops = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("gateway", "archive")], *[(Device(f"laptop-{i}", b), "clinic-a") for i in range(6)])
    change(hub, "voucher", "add", gateway); level(); archive.serve(443)
    for _ in range(45): working = [l.name for l in laptops if l.fetch(archive, 443)]; sleep(3)
    need(len(working) == 6, "the laptops did not work"); hub.tell("devices", "--unseen", "60s")
    listed = [d["name"] for d in hub.json("devices", "--unseen", "60s")]
    return listed, f"in use 3 s ago, and listed as unseen for 60 s: {listed}"
run(story)
