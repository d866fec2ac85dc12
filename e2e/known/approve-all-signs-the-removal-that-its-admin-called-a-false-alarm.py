#!/usr/bin/env python3
"""usage: SCRIPT QMESH
'approve --all' leaves out what you have rejected, and for a removal any later proposal of it.
A phone and a laptop are reported, and four admins sign one removal of both. The phone turns up, so admin1 rejects its report, as the runbook says, and is told that its signature
is taken back. admin5 signs for the laptop's sake. Next morning admin1 runs 'approve --all'.
WITH=replace has a replacement of the phone in place of the pair. CONTROL=1 has a removal of the phone alone."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-phone", "a-laptop", "a-pc")
report = q("a-pc", "report", "a-phone").id; need(lambda: js("a-gw", "pending")["reports"], "the report did not come")
id = sign("a-gw", 1, *(["remove", "a-phone"] if CONTROL else ["add", join("a-new"), "--replace", "a-phone"] if os.environ.get("WITH") == "replace" else ["remove", "a-phone", "a-laptop"])).id
for i in (2, 3, 4): sign("a-gw", i, "approve", id)
sign("a-gw", 1, "reject", report, show=True); sign("a-gw", 5, "approve", id); time.sleep(1)
reaches("a-phone", "a-pc") or die("the withdrawal did not count")
sign("a-gw", 1, "approve", "--all", check=False, show=True); time.sleep(1)
gone = not reaches("a-phone", "a-pc")
verdict(gone, "the phone is removed for good, by the 'approve --all' of the admin who had rejected that" if gone else "'approve --all' left it out")
