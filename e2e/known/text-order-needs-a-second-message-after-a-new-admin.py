#!/usr/bin/env python3
"""usage: SCRIPT QMESH
A clinic goes dark, and an admin is replaced. The new admin is one of the five who remove a phone, and the clinic can count only the other four.
CONTROL=1 has five earlier admins remove it."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("c-thief"); uplink("c", False)
change("admin", "add", keygen(10), "--replace", "admin9"); finish(range(1, 6))
"admin10" in status("a-gw")["admins"] or die("the successor was not seated")
for i in (5 if CONTROL else 10, 1, 2, 3, 4): sign("a-gw", i, "remove", "c-thief")
open("text", "w").write(q("a-gw", "order", "c-thief").stdout); q("c-gw", "import", "text", check=False, show=True)
kept = "c-thief" in devices("c-gw"); verdict(kept, "after the text the dark clinic " + ("keeps" if kept else "has cut off") + " the thief")
