#!/usr/bin/env python3
"""usage: SCRIPT QMESH SECOND_RELEASE THIRD_RELEASE
Of three vouchers one is destroyed and one restored, so nothing seals. The third still runs the third release, and the admins reseat there. CONTROL=1 upgrades it too."""
import sys; sys.dont_write_bytecode = True
THIRD = sys.argv[3]
from lib import *
mesh(exe=THIRD)
for m in ("a-gw", "b-gw") if CONTROL else ("b-gw",): restart(m, exe=Q); leased(m) or die("no lease after the upgrade")
down("c-gw"); down("b-gw"); sh("cp -a b-gw backup; rm -r b-gw; mv backup b-gw"); up("b-gw")
need(lambda: status("b-gw").get("restored") and status("b-gw")["links"], "the restore was not noticed"); time.sleep(3)
r = sign("a-gw", 1, "reseat", "a-gw", "b-gw", check=False, show=True)
verdict(r.returncode, "the reseat is " + ("refused" if r.returncode else "signed"))
