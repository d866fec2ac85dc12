#!/usr/bin/env python3
"""usage: SCRIPT QMESH QMESH_56a1ef9
A connected device drops a removed one within 30 s.
A mesh is upgraded and switched to format 3, all but one archive, whose lease lasts 48 hours. A laptop is stolen. One admin rejects its removal, and five sign it.
CONTROL=1 leaves out the rejection."""
import sys; sys.dont_write_bytecode = True
from lib import *
OLD or die("give the earlier release as the second argument")
mesh("b-archive", "b-thief", exe=OLD)
for m in list(running):
    if m != "b-archive": restart(m, exe=Q); leased(m) or die("no lease after the upgrade")
time.sleep(3); change("set", "format", "3"); synced("a-gw", "b-gw", "c-gw", "b-thief")
need(lambda: reaches("b-thief", "b-archive"), "no tunnel to begin with")
id = sign("a-gw", 1, "remove", "b-thief").id
if not CONTROL: sign("a-gw", 9, "reject", id)
for i in (2, 3, 4, 5): sign("a-gw", i, "approve", id, show=i == 5)
need(lambda: "b-thief" not in devices("b-gw"), "the removal did not reach the clinic's gateway")
served = not until(lambda: not reaches("b-thief", "b-archive"), 35); s = status("b-archive")
say(f"the archive's lease is {s['lease']} for {s['lease_left'] / 3600:.0f} more hours"); q("a-gw", "receipts", "b-thief", "--wait", "2s", check=False, show=True)
verdict(served, "35 s after the deciding signature the thief " + ("still reaches" if served else "does not reach") + " the connected archive")
