#!/usr/bin/env python3
"""usage: SCRIPT QMESH SECOND_RELEASE THIRD_RELEASE
Two of five admins have signed a mistaken tag, and one runs `reject --undo`. Three approve the id that it prints with the third release's tool. CONTROL=1 upgrades their tool."""
import sys; sys.dont_write_bytecode = True
from lib import *
TOOL = Q if CONTROL else sys.argv[3]
mesh("a-pc", clinics="a", admins=5)
typo = sign("a-gw", 1, "edit", "a-pc", "--tag", "oops").id; sign("a-gw", 5, "approve", typo); undo = sign("a-gw", 1, "reject", "--undo", typo).id
for i in (2, 3, 4) * 2: sign("a-gw", i, "approve", undo, check=False, exe=TOOL)
waits = not until(lambda: not pending("a-gw"), 3); verdict(waits, "the tag " + ("still waits" if waits else "is cancelled"))
