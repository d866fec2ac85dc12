#!/usr/bin/env python3
"""usage: SCRIPT QMESH
Three admins sign against a thief, and text it to a dark clinic. They are then replaced, in an entry that hands the removal over. Two who stay complete it at the clinic.
The entry that seats the successors drops the handover. Once the uplink is back only that clinic bars the thief.
CONTROL=1 leaves out the seating."""
import sys; sys.dont_write_bytecode = True
from lib import *
def land(id, *by):
    before = status("a-gw")["position"]; landed = lambda: status("a-gw")["position"] > before
    for i in by * 3:
        if not until(landed, .3): sign("a-gw", i, "approve", id, check=False)
    need(landed, f"{id} did not land")
mesh("c-thief", "a-pc"); uplink("c", False)
for i in 7, 8, 9: removal = sign("a-gw", i, "remove", "c-thief").id
open("text", "w").write(q("a-gw", "order", "c-thief").stdout); q("c-gw", "import", "text"); sign("c-gw", 2, "remove", "c-thief")
land(sign("a-gw", 3, "admin", "add", *map(keygen, (10, 11, 12)), *[x for i in (7, 8, 9) for x in ("--replace", f"admin{i}")]).id, 4, 5, 6, 1, 3)
if not CONTROL: land(next(c["id"] for c in pending("a-gw") if "seat the successors" in json.dumps(c)), 3, 4, 5, 6, 1)
sign("c-gw", 1, "remove", "c-thief", check=False, show=True)
"c-thief" not in devices("c-gw") or die("the order was not completed")
uplink("c", True); synced("a-gw", "b-gw", "c-gw", "a-pc") or die("the clinic did not catch up")
barring = lambda: [m for m in ("a-gw", "b-gw", "c-gw", "a-pc") if "c-thief" not in devices(m)]
q("c-gw", "export", "stick"); q("a-gw", "import", "stick", check=False, show=True)
split = not until(lambda: len(barring()) in (0, 4), 40)
verdict(split, f"the thief is barred at {barring()}" + (f", and reaches a-pc: {reaches('c-thief', 'a-pc')}" if split else ""))
