#!/usr/bin/env python3
"""All three vouchers are restored. A quorum signs a rotate at one, and the other two start afterwards. They do not follow, further rotates there do nothing,
and the voucher at which the admins sit no longer says what to do. Control: the other two start before the signing."""
import sys; sys.dont_write_bytecode = True
from lib import *
found(); enrol("b", "c"); promote("b", "c"); backup("gw", "b", "c"); put_back("gw", "b", "c")
if not CONTROL: down("b"); down("c")
change("rotate", wait=False); time.sleep(2)
if not CONTROL: up("b"); up("c")
for _ in range(2):
    if not until(lambda: is_leased("gw") or time.sleep(.5), 20): sign("gw", 1, "rotate"); [say(last(sign("gw", i, "approve", "--all", check=False))) for i in (2, 3)]
works = until(lambda: is_leased("gw") or time.sleep(.5), 15); show("gw"); show("b")
verdict(not works, f"the voucher at which the admins signed has a lease: {bool(works)}")
