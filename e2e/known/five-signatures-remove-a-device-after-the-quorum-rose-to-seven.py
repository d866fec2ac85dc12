#!/usr/bin/env python3
"""usage: SCRIPT QMESH
One admin's false alarm waits while the quorum is raised from 5 to 7, and is then taken back. Later five other admins sign against that device, all at the connected gateway.
The tool says "4 of 7", and the fifth signature bars it for good, everywhere. CONTROL=1 takes the alarm back before the quorum is raised."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
mesh(9); change("add", join("pc"), join("other"), "--network", "clinic"); up("other"); leased("other")
alarm = sign(9, "remove", "pc").id
if CONTROL: sign(9, "reject", alarm)
rise = sign(1, "set", "quorum", 7).id
for i in 2, 3, 4, 5, 1, 2, 3, 4, 5:
    if any(c["id"] == rise and c["stage"] != "saved" for c in pending()): sign(i, "approve", rise)
need(until(lambda: "needs 7" in q("gw", "admin", "list").text), "the quorum did not rise")
if not CONTROL: sign(9, "reject", alarm)
change("edit", "other", "--tag", "later", by=range(1, 8)); need(not pending(), "something still waits")
for i in range(1, 6): sign(i, "remove", "pc", show=i > 3)
gone = until(lambda: "pc" not in devices("other"), 3)
verdict(gone, "five signatures, all given under a quorum of seven, have removed pc" if gone else "the removal waits for seven")
