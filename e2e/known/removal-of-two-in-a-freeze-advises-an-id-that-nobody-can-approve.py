#!/usr/bin/env python3
"""usage: SCRIPT QMESH
In a freeze an admin removes two devices, one of which had a false alarm. The others run the command that the tool gives for them. CONTROL=1 has no false alarm."""
import sys; sys.dont_write_bytecode = True
from lib import *
import re
mesh("a-phone", "a-laptop", "a-pc")
if not CONTROL: sign("a-gw", 1, "reject", sign("a-gw", 1, "remove", "a-phone").id)
double_sign(9)
advised = re.findall(r"each other admin runs 'qmesh approve ([^']+)'", sign("a-gw", 2, "remove", "a-phone", "a-laptop", show=True).all) or die("no advice")
for i in (3, 4, 5, 6):
    for ids in advised: sign("a-gw", i, "approve", *ids.split(), check=False, show=i == 3)
barred = status("a-gw").get("barred") or []; verdict(len(barred) < 2, f"after five admins did as they were told, {len(barred)} of 2 are cut off")
