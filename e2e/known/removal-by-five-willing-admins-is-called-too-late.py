#!/usr/bin/env python3
"""usage: SCRIPT QMESH
'pending', 'log' and the record tell the same of a removal, and too-late means that it was completed by a signature that was withdrawn.
admin1 rejects a removal, which five others then complete while it is queued behind another change. admin1 is among those who later sign the queue into the log.
Every device is connected throughout. CONTROL=1 has admin7 in admin1's place for that."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-thief", "a-pc"); watch = spawn([Q, "--state", f"{W}/a-gw", "watch", "--json"], stdout=open("events", "w"))
sign("a-gw", 8, "edit", "a-pc", "--tag", "new")
removal = sign("a-gw", 2, "remove", "a-thief").id; sign("a-gw", 1, "reject", removal)
for i in (3, 4, 5, 6): sign("a-gw", i, "approve", removal)
need(lambda: status("a-gw").get("barred"), "the order was not completed")
sign("a-gw", 8, "reject", next(c["id"] for c in pending("a-gw") if c["id"] != removal))
change("edit", "a-pc", "--tag", "other", by=[7 if CONTROL else 1, 2, 3, 4, 5]); finish([7 if CONTROL else 1, 2, 3, 4, 5])
need(lambda: "a-thief" not in devices("a-gw"), "the removal was not logged")
q("a-gw", "log", "--last", "2", show=True); told = q("a-gw", "pending", show=True).all; events = [l for l in open("events") if "too-late" in l]; say(*events)
verdict("although admin1 withdrew" in told or events, "'pending' " + ("says" if "although" in told else "does not say") + f" that admin1's withdrawal was passed over, and there are {len(events)} too-late events")
