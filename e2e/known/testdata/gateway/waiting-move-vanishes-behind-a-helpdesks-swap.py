#!/usr/bin/env python3
"""At an offline desk an admin moves a laptop from clinic-b to clinic-c. The helpdesk reinstalls it meanwhile.
The others must see the edit in pending, and it must restrict the successor. CONTROL=1: the laptop has a second network."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub, = hubs(1); site = Site("192.168.1"); pc, = admit("hq", Device("pc", site, 9)); old, new = (Device(n, site, 10 + i).join().request for i, n in enumerate(("laptop", "new")))
    change("add", old, "--network", "clinic,clinic-b" if CONTROL else "clinic-b", "--tag", "staff"); sh(f"{BIN} keygen helpdesk --name helpdesk --no-passphrase")
    change("delegate", "add", "helpdesk.pub", "--tag", "staff", "--network", "clinic*", "--uses", 9, "--expires", "30d"); level(pc); pc.kill(signal.SIGTERM)
    id = sign(3, "edit", "laptop", "--leave", "clinic-b", "--join", "clinic-c", at=pc).split()[-1]
    for i in 1, 2: hub.spawn("agent", "agent", "--delegates", "--key", f"admin{i}.key", "--yes")
    hub.q("add", new, "--name", "laptop", "--replace", "laptop", "--key", "helpdesk", "--yes"); pc.start().arrive(); level(pc)
    listed = until(lambda: id in hub.q("pending"), 8); say(pc.q("pending"))
    for i in 1, 2, 1, 2: sign(i, "approve", "--all", must=False); sleep(1)
    d = next(d for d in json.loads(hub.q("devices", "--json")) if d["name"] == "laptop")
    return not listed and "clinic-b" in d["networks"], "pending listed it: %s; the laptop is in %s until %s" % (listed, d["networks"], d.get("expires"))
run(story)
