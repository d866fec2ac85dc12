#!/usr/bin/env python3
"""usage: SCRIPT QMESH
A clinic goes dark, and a tenth admin raises the quorum to six. Five admins sign `remove phone tablet`, and a sixth completes the phone's removal alone.
The clinic refuses the text of that order, since it would bar the tablet too. CONTROL=1 has the five sign for the two devices apart."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-phone", "a-tablet"); uplink("c", False)
change("admin", "add", keygen(10))
for names in (["a-phone"], ["a-tablet"]) if CONTROL else (["a-phone", "a-tablet"],):
    for i in range(1, 6): sign("a-gw", i, "remove", *names)
sign("a-gw", 6, "remove", "a-phone")
devices("a-gw").keys() & {"a-phone", "a-tablet"} == {"a-tablet"} or die("the phone alone was not removed")
open("text", "w").write(q("a-gw", "order", "a-phone").stdout); q("c-gw", "import", "text", check=False, show=True)
kept = "a-phone" in devices("c-gw"); verdict(kept, "after the text the dark clinic " + ("keeps" if kept else "has cut off") + " the phone")
