#!/usr/bin/env python3
"""usage: SCRIPT QMESH SECOND_RELEASE     (56a1ef9 only makes the log, in format 2. Every device then runs QMESH)
Signatures on a removal add up however they arrive. A clinic is dark while the log switches to format 3. One admin rejects a removal, and five others sign it.
Each texts its signature to the clinic, as the staff's guide describes. CONTROL=1 leaves out the rejection."""
import sys; sys.dont_write_bytecode = True
from lib import *
OLD or die("give the second release too")
mesh("c-thief", "c-pc", exe=OLD)
for m in list(running): restart(m, exe=Q)
leased(*running) or die("no leases"); uplink("c", False); change("set", "format", "3")
id = sign("a-gw", 1, "remove", "c-thief").id
if not CONTROL: sign("a-gw", 9, "reject", id)
for i in range(2, 6): sign("a-gw", i, "approve", id)
for i in range(1, 6): q("c-pc", "import", *q("a-gw", "order", "c-thief", "--by", f"admin{i}").stdout.split(), check=False, show=True)
served = reaches("c-thief", "c-pc")
if served: q("c-pc", "import", *q("a-gw", "order", "c-thief").stdout.split(), check=False, show=True)
verdict(served, "after all five texts the clinic " + ("still serves the thief" if served else "has cut the thief off"))
