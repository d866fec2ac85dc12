#!/usr/bin/env python3
"""usage: SCRIPT QMESH
The log keeps the reason of a proposal. In a freeze an admin removes a device with a reason, and another proposes the thaw. CONTROL=1 has no freeze."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-thief", "a-pc", admins=3)
if not CONTROL:
    sh("cp admin3.key copy.key; cp admin3.key.votes copy.key.votes")
    uplink("c", False); q("c-gw", "edit", "a-pc", "--tag", "one", "--key", "copy.key", "--yes"); sign("a-gw", 3, "edit", "a-pc", "--tag", "two")
    uplink("c", True); q("c-gw", "export", "clinic.qmesh"); q("a-gw", "import", "clinic.qmesh", check=False)
    need(lambda: status("a-gw")["frozen"], "the log did not freeze")
sign("a-gw", 2, "approve", sign("a-gw", 1, "remove", "a-thief", "--reason", "left on a bus").id, check=False)
if not CONTROL: sign("a-gw", 1, "approve", sign("a-gw", 2, "pardon", "admin3").id)
need(lambda: "remove a-thief" in q("a-gw", "log").stdout, "the removal was not logged")
lost = "left on a bus" not in q("a-gw", "log").stdout; verdict(lost, "the log " + ("lacks" if lost else "has") + " the reason")
