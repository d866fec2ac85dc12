#!/usr/bin/env python3
"""Two harmless changes follow a backup. Then every device is restored from it, as after ransomware, and the admins keep their keys.
Those who signed both have seen a log that no longer exists, so rotate and reseat are refused (device-behind), even after 'recover'. No tunnel ever opens.
Control: no change follows the backup."""
import sys; sys.dont_write_bytecode = True
from lib import *
found(); enrol("a", "b"); backup("gw", "a", "b")
if not CONTROL: change("edit", "a", "--owner", "Ann"); change("edit", "b", "--owner", "Bob")
for d in "gw", "a", "b": down(d); sh(f"rm -rf {d}; cp -a {d}.backup {d}")
for d in "gw", "a", "b": up(d)
time.sleep(2)
for command in ("rotate",), ("recover",), ("rotate",), ("reseat", "gw"), ("reseat", "gw", "--vouchers-destroyed"):
    if until(lambda: is_leased("gw"), 2): break
    for i in 3, 1, 2: r = sign("gw", i, *command, check=False)
    say(command, last(r))
    for i in 1, 2, 3, 1, 2, 3: sign("gw", i, "approve", "--all", check=False)
works = until(lambda: reaches("a", "b"), 15)
verdict(not works, f"with every admin present and every device on, the gateway's lease is {status('gw')['lease']}, and a reaches b: {works}")
