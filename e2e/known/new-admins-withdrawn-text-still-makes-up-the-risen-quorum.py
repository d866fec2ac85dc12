#!/usr/bin/env python3
"""A clinic goes dark, and a tenth admin raises the quorum to 6. Five admins and the new one each sign a removal apart, and text it. The new one takes
that back, and texts that too. The clinic imports all the messages together, and cuts the phone off for good on five standing signatures. The gateway does not.
CONTROL=1: the one who signs and withdraws is an admin whom the clinic knows."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
last = 6 if CONTROL else 10
mesh(9); homes = {i: f"home{i}" for i in (1, 2, 3, 4, 5, last)}
change("add", *map(join, ["dark", "phone", *homes.values()]), "--network", "clinic"); carry("gw", "dark")
change("admin", "add", keygen(10)); text, ids = "", {}
for i, h in homes.items():
    carry("gw", h); need(status(h)["thresholds"]["k"] == 6, "the signer does not know the quorum of 6")
    ids[i] = sign(i, "remove", "phone", at=h).id
    text += q(h, "order", "phone", "--by", f"admin{i}", check=True).stdout
sign(last, "reject", ids[last], at=homes[last]); text += q(homes[last], "order", "phone", "--by", f"admin{last}", check=True).stdout
open("text", "w").write(text)
for d in ("dark", "gw"): q(d, "import", "text", show=True)
need("phone" in devices("gw"), "the gateway barred it too")
for i in range(1, 6): sign(i, "reject", ids[i], at=homes[i]); carry(homes[i], "gw")
up("dark"); need(until(lambda: status("dark")["head"] == status()["head"]), "the clinic did not catch up"); time.sleep(3)
has = {d: "phone" in devices(d) for d in ("gw", "dark")}
verdict(not all(has.values()), f"five of six signatures stood; at the same head the phone is a member at: {has}")
