#!/usr/bin/env python3
"""usage: SCRIPT QMESH SECOND_RELEASE THIRD_RELEASE
A change is saved at a device that works by files, and the log passes it over. The device then jumps 100 entries, cannot tell its fate, and keeps it in each export.
The gateway, which runs the third release and has logged its cancellation, imports a new signature from there. CONTROL=1 upgrades the gateway."""
import sys; sys.dont_write_bytecode = True
import lib_loopback as lib
from lib_loopback import *
NEW, THIRD = Q, Q if CONTROL else os.path.abspath(sys.argv[3])
def upgraded(command, *a, **k):
    lib.Q = NEW; result = command(*a, **k); lib.Q = THIRD
    return result
def to_dark(): q("gw", "export", "stick", check=True); upgraded(q, "dark", "import", "stick", check=True)
def from_dark(): upgraded(q, "dark", "export", "stick", check=True); return q("gw", "import", "stick", show=True)
def waits(id): return id in [c["id"] for c in pending()]
def land(): finish((1, 3)); need(until(lambda: not pending()), "the queue did not land")
lib.Q = THIRD; mesh(3)
change("add", upgraded(join, "dark"), join("laptop"), join("pad0"), join("pad1"), "--network", "clinic")
id = sign(1, "edit", "laptop", "--tag", "saved").id
to_dark(); need("saved" in upgraded(sign, 2, "approve", id, at="dark").text, "the change was not saved")
sign(1, "reject", id)
for i in range(100):
    sign(1, "edit", f"pad{i // 50}", "--tag", f"t{i}")
    if i % 25 == 24: land()
def renewed(): to_dark(); return "asking vouchers" not in from_dark().text  # a file that asks for a lease never fails
need(until(renewed, 40), "the device still asks for a lease")
id = upgraded(sign, 2, "rotate", at="dark").id
r = from_dark(); need(waits(id), "the new proposal was not taken")
verdict(r.returncode, "an import that took a new signature " + ("fails" if r.returncode else "succeeds"))
