#!/usr/bin/env python3
"""usage: SCRIPT QMESH
Two false alarms against one device, by three admins and by two, are both withdrawn. Nothing waits, and the quorum is raised to seven.
Later those five sign against it at the connected gateway. The fourth is told "4 of 7", and the fifth bars it for good. CONTROL=1 leaves the second alarm out."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
mesh(9); change("add", join("pc"), join("other"), "--network", "clinic"); up("other"); leased("other")
for group in [(1, 2, 3)] + ([] if CONTROL else [(4, 5)]):
    for i in group: alarm = sign(i, "remove", "pc").id
    for i in group: sign(i, "reject", alarm)
need("pc" in devices() and not pending(), "the alarms did not go away")
change("set", "quorum", 7); need("needs 7" in q("gw", "admin", "list").text, "the quorum did not rise")
for i in range(1, 6): sign(i, "remove", "pc", show=i > 3)
gone = until(lambda: "pc" not in devices("other"), 3)
verdict(gone, "five signatures, all given under a quorum of seven, have removed pc" if gone else "the removal waits for seven")
