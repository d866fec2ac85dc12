#!/usr/bin/env python3
"""usage: SCRIPT QMESH
'add --voucher --expires never' on a member that expires is neither refused nor done: the new voucher still expires. CONTROL=1 asks for 30d, which is refused."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
mesh(1); change("add", join("pc"), "--network", "clinic", "--expires", "14d"); up("pc"); leased("pc")
r = sign(1, "add", "pc.req", "--voucher", "--network", "clinic", "--expires", "30d" if CONTROL else "never", check=False, show=True)
if r.returncode: need("member already" in r.text, r.text); verdict(False, "it is refused")
need(until(lambda: devices()["pc"]["voucher"]), "it did not land")
left = devices()["pc"].get("expires"); verdict(bool(left), f"the voucher expires: {left}")
