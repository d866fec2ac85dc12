#!/usr/bin/env python3
"""Of three admins, one is convicted and has gone. The sole voucher is restored from a fresh backup, with admin1's key. Every device is on, and both honest admins follow the runbook.
'recover' waits for the convict, so no lease is ever granted. CONTROL=1 has the convict answer."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh(3); change("add", join("b"), "--network", "clinic"); carry("gw", "b")
shutil.copy("admin3", "admin55"); q("b", "recover", "--key", "admin55", "--yes", check=True)
sign(3, "edit", "b", "--tag", "x"); sign(55, "edit", "b", "--tag", "y", at="b"); carry("b", "gw"); need(status()["convicted"], "nobody was convicted"); up("b"); leased("b")
down("gw"); sh("mkdir backup; cp -a gw admin1* backup; rm -r gw admin1*; cp -a backup/* ."); up("gw"); time.sleep(3)
if CONTROL: sign(3, "rotate", check=False); q("gw", "recover", "--key", "admin3", "--yes")
for command in [("thaw", "admin3")] * 3 + [("approve", "--all"), ("reseat", "b"), ("reseat", "b", "--vouchers-destroyed")]:
    sign(2, *command, check=False); r = q("gw", "recover", "--key", "admin1", "--yes"); sign(1, *command, check=False)
    if until(lambda: status()["lease"] == "valid", 5): verdict(False, "the mesh has a lease again")
if os.environ.get("ELSEWHERE"):
    q("b", "recover", "--key", "admin1", "--yes", show=True)
    for c in [("thaw", "admin3"), ("approve", "--all"), ("reseat", "b"), ("reseat", "b"), ("approve", "--all")]:
        for i in 1, 2: say(c, i, last(sign(i, *c, check=False)))
        say(until(lambda: status()["lease"] == "valid", 5))
verdict(status()["lease"] != "valid", "no lease; recover says: " + last(r))
