#!/usr/bin/env python3
"""One of two vouchers is stolen. The admins remove it and reseat to the other, and a laptop accepts that. The survivor is then restored from
the backup of before the theft while the laptop is off. The stolen voucher's word alone proves it, and it serves the thief.
Control: the survivor only restarts."""
import sys; sys.dont_write_bytecode = True
from lib import *
found(); enrol("stolen", "laptop"); promote("stolen"); backup("gw"); down("stolen")
change("remove", "stolen", "--stolen", wait=False)
id = sign("gw", 1, "reseat", "gw").stdout.strip()
for i in 2, 3, 1: sign("gw", i, "approve", id)
must(lambda: "stolen" not in members("laptop"), "the removal was not accepted"); leased("gw"); level("gw", "laptop"); was = status("gw")["position"]; down("laptop")
if CONTROL: down("gw"); up("gw")
else: put_back("gw")
up("stolen"); served = until(lambda: reaches("stolen", "gw"), 15); s = status("gw")
verdict(served, f"the gateway was at {was} and is at {s['position']}, its lease is {s['lease']}, and the removed voucher reaches it: {served}")
