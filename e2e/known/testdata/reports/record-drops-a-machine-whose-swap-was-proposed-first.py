#!/usr/bin/env python3
"""The swap of a PC is proposed, and waits. A thief copies 5 MB from that PC and is removed; the record shows it. The admins then approve the swap, and both land.
The record cannot be updated, and a new one drops the visit and says that the PC was removed earlier and never asked. CONTROL=1 proposes the swap after the removal."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub = found(); a = Site(); pc, stolen = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("imaging-pc", "stolen")]); new = Device("imaging-pc", a).join().start()
    propose = lambda: sign(hub, 1, "add", new.request, "--replace", "imaging-pc").split()[-1]
    if not CONTROL: id = propose()
    pc.serve(104, b"x" * 5_000_000); need(until(lambda: stolen.fetch(pc, 104) == 5_000_000, 15), "the thief got nothing"); stolen.stop()
    for i in range(1, 6): sign(hub, i, "remove", "stolen", must=False)
    hub.tell("receipts", "stolen", "--report", "theft.txt"); need("tcp/104" in open("theft.txt").read(), "the first record lacks the visit")
    if CONTROL: id = propose()
    for i in 2, 3, 4, 5: sign(hub, i, "approve", id, must=False)
    for i in range(1, 6): sign(hub, i, "approve", "--all", must=False)
    need(until(lambda: new.leased() and "No change is waiting" in hub.q("pending"), 60), "the changes did not land"); pc.stop(); level()
    again = hub.tell("receipts", "stolen", "--report", "theft.txt"); hub.tell("receipts", "stolen", "--report", "later.txt"); text = open("later.txt").read().split("-----BEGIN")[0]; say(text[-1300:])
    return "tcp/104" not in text, "the rerun exited %d; the later record has the visit: %s" % (again.returncode, "tcp/104" in text)
run(story)
