#!/usr/bin/env python3
"""Four admins sign each of six removals at the hub, and the fifth at her own computer, which has a pass. The hub is connected throughout, yet its log names no signer. CONTROL=1 makes that computer a member."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub = found(); a = Site(); pc = Device("admin-pc", Site()); ds = enrol(hub, *[(Device(f"d{i}", a), "clinic-a") for i in range(6)], *[(pc, "hq")] * CONTROL)[:6]; each(Device.stop, ds)
    if not CONTROL: pc.join().start(); sleep(3)
    for n, d in enumerate(ds):
        for i in range(1, 6): sign(pc if i == 5 else hub, i, "remove", d); sleep(.7)
        need(until(lambda: hub.status()["position"] == n + 2, 20), "not logged")
    lost = hub.q("log", show=True).count("did not see who"); return lost, f"the hub names no signers for {lost} of 6 removals"
run(story)
