#!/usr/bin/env python3
"""The log has switched to format 5, and then removed a thief. The backup of the gateway is from just before the switch. admin1 loses its record and recovers at a laptop.
The record is marked, but the tool hides the mark from a voucher in format 4, even in the unsigned attendance. Control: the backup is from just after the switch."""
import sys; sys.dont_write_bytecode = True
from lib import *
release["gw"] = os.environ["QMESH_724C1CF4"]; found(); down("gw"); release.clear(); up("gw"); leased("gw")
enrol("desk", "thief", "laptop"); down("thief"); down("laptop")
if not CONTROL: backup("gw"); n = status("gw")["position"]
change("set", "format", "5"); level("gw", "desk")
if CONTROL: backup("gw"); n = status("gw")["position"]
m = status("gw")["position"]
sign("gw", 2, "remove", "thief"); sign("gw", 1, "approve", "--all"); must(lambda: status("desk")["position"] == m + 1, "no removal"); down("desk"); down("gw")
sh("rm -rf admin1.key.votes*"); up("laptop"); do("laptop", 1, "recover"); restore("gw"); up("gw"); finale(n + 1)
