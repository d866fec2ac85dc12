#!/usr/bin/env python3
"""Promise: an honest admin does not sign twice. Here the recovered key first waits for a newer entry.
admin1 proposes two edits at a laptop with no uplink, and its key is then restored from a backup. After `recover` it casts no vote
until the others have had a newer entry accepted. It approves the next change, and the log freezes when the laptop returns.
Cause: one accepted entry passes only one slot, and the forgotten votes were a queue of two.
CONTROL=1 has only one forgotten vote."""
import glob
from lib import *
found(3)
enrol("laptop")
level("gw", "laptop")
os.mkdir("backup")
for name in glob.glob("admin1*"):
    shutil.copy2(name, "backup")
stop("laptop")
for name in ("one",) if CONTROL else ("one", "two"):
    sign(1, "edit", "laptop", "--tag", name, at="laptop")
for name in glob.glob("admin1*"):
    os.remove(name)
for name in glob.glob("backup/*"):
    shutil.copy2(name, ".")
sign(1, "recover", must=False)
change("edit", "gw", "--tag", "newer", by=[2, 3])
sign(2, "edit", "gw", "--tag", "office")
need(not persist([1, 3], lambda: tagged("gw", "office")), "the colleague's change did not land")
start("laptop")
frozen = until(lambda: status()["frozen"], 20)
verdict(bool(frozen), f"the key waited for a newer entry; the log is frozen: {bool(frozen)}")
