#!/usr/bin/env python3
"""usage: SCRIPT QMESH SECOND_RELEASE THIRD_RELEASE
Two of five admins sign the pardon of a double-signer, and both reject it. A third approves it at a computer that runs the third release. CONTROL=1 upgrades that computer."""
import sys; sys.dont_write_bytecode = True
from lib import *
TOOL = Q if CONTROL else sys.argv[3]
mesh("a-pc", admins=5); restart("a-pc", exe=TOOL); leased("a-pc") or die("no lease")
double_sign(5)
pardon = sign("a-gw", 1, "pardon", "admin5").id; sign("a-gw", 2, "approve", pardon)
for i in 1, 2: sign("a-gw", i, "reject", pardon)
time.sleep(3); sign("a-pc", 4, "approve", pardon, check=False, show=True)
thawed = until(lambda: not status("a-gw")["frozen"], 20)
verdict(thawed, "with one signature that stands, of the three needed, the double-signer is " + ("pardoned" if thawed else "not pardoned"))
