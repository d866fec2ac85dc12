#!/usr/bin/env python3
"""usage: SCRIPT QMESH
The other admins see the proposer's reason, and the log keeps it. A quorum rejects admin1's false alarm. Then the phone is really stolen, and one of that quorum runs 'remove'.
CONTROL=1 has an admin who was not among them run it."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-phone", clinics="a"); proposer = 7 if CONTROL else 2
alarm = sign("a-gw", 1, "remove", "a-phone", "--reason", "not on its desk").id
for i in range(2, 7): sign("a-gw", i, "reject", alarm)
need(lambda: not pending("a-gw"), "the false alarm still waits")
id = sign("a-gw", proposer, "remove", "a-phone", "--reason", "stolen from a car", show=True).id; shown = q("a-gw", "pending", show=True).all
for i in (8, 9, 3): sign("a-gw", i, "approve", id)
finish([proposer, 8, 9, 3, 4]); need(lambda: "a-phone" not in devices("a-gw"), "the removal was not logged")
logged = q("a-gw", "log", "--last", "1", show=True).all
wrong = [where for where, text in (("pending", shown), ("log", logged)) if "stolen from a car" not in text]
verdict(wrong, f"{wrong} give the false alarm's reason for the theft" if wrong else "the theft has its own reason")
