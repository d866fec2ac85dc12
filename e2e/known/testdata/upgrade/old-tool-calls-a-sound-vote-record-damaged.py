#!/usr/bin/env python3
"""After the switch, an admin takes its key to a device that is not upgraded. The new fields in KEY.votes came with no new version, so that release calls the record damaged,
and advises `recover`, where it has a clear refusal for a later version. An admin who follows that advice past its warning signs twice, and the log freezes.
CONTROL=1: that device is upgraded."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh(5); enrol("late", "pc"); upgrade("gw", "pc", *["late"] * CONTROL); leased(*daemons)
change("set", "format", 4); change("edit", "pc", "--tag", "x"); time.sleep(2)
first = sign(1, "remove", "pc", at="late", check=False, show=True); advised = "damaged" in first.text and "recover" in first.text
if advised: sign(1, "recover", at="late", check=False, show=True); sign(1, "remove", "pc", at="late", check=False, show=True)
frozen = until(lambda: status()["frozen"], 8)
verdict(advised or frozen, f"the record was called damaged: {advised}; the log froze: {frozen}")
