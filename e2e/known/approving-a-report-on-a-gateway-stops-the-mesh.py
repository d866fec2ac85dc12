#!/usr/bin/env python3
"""usage: SCRIPT QMESH
Removing a voucher without which the rest could not seal, counting those that answer, is refused unless --stolen.
One of three gateways is down. Staff report another, and the admins run what the notification says: 'qmesh approve REPORT'. CONTROL=1 has them run 'remove'."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-pc", "a-pc2"); change("set", "lease", "15s"); synced(); down("c-gw")
report = q("a-pc", "report", "b-gw", "--reason", "not in its cupboard").id
need(lambda: js("a-gw", "pending")["reports"], "the report did not come")
for i in range(1, 6): r = sign("a-gw", i, *(["remove", "b-gw"] if CONTROL else ["approve", report]), check=False, show=i in (1, 5))
if not (barred := "b-gw" in q("a-gw", "pending").all and "order complete" in r.all): verdict(False, "the removal was refused")
lapsed = until(lambda: status("a-pc")["lease"] == "lapsed", 40)
verdict(True, f"b-gw was removed with no refusal, no warning and no --stolen; a-pc's lease is {status('a-pc')['lease']}, and it " + ("reaches" if reaches("a-pc", "a-pc2") else "cannot reach") + " a-pc2")
