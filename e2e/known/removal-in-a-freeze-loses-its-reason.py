#!/usr/bin/env python3
"""usage: SCRIPT QMESH
The log keeps the reason of a proposal. In a freeze an admin removes a device with a reason, and another proposes the thaw. CONTROL=1 has no freeze."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-thief", "a-pc", admins=3)
if not CONTROL: double_sign(3)
sign("a-gw", 2, "approve", sign("a-gw", 1, "remove", "a-thief", "--reason", "left on a bus").id, check=False)
if not CONTROL: sign("a-gw", 1, "approve", sign("a-gw", 2, "pardon", "admin3").id)
need(lambda: "remove a-thief" in q("a-gw", "log").stdout, "the removal was not logged")
lost = "left on a bus" not in q("a-gw", "log").stdout; verdict(lost, "the log " + ("lacks" if lost else "has") + " the reason")
