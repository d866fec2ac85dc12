#!/usr/bin/env python3
"""A restored voucher has lost a waiting revocation. The revoked helpdesk key first asks for a removal, which agents approve after 8 s with no current view.
Their votes prove the voucher with no person signing, and then they admit the thief. Control: no removal is asked for."""
import sys; sys.dont_write_bytecode = True
from lib import *
fresh(); lan(); mesh(5); A = ["a", "b", "c"]; enrol(*A, "hd", "pc"); delegate(); level("gw", "hd", "pc", *A)
old = join("old"); q("gw", "add", old, "--network", "clinic", "--tag", "staff", "--key", "admin1", "--yes")
for i in 2, 3: q("gw", "approve", "--all", "--key", f"admin{i}", "--yes")
need(until(lambda: "old" in devices()), "no staff device"); level("gw", "hd", "pc", *A)
for d in [*A, "hd", "gw"]: down(d)
sp.run("cp -a gw bak", shell=True, check=True); up("gw"); request = join("thief"); q("pc", "delegate", "remove", "help", "--key", "admin1", "--yes")
need(until(lambda: "help" in q("gw", "pending").text), "the revocation did not arrive"); time.sleep(2); down("pc"); down("gw")
sp.run("rm -rf gw; cp -a bak gw", shell=True, check=True)
up("gw"); time.sleep(2)
for i, d in zip((2, 3, 4), A): up(d); agent(i, d)
up("hd")
if not CONTROL: helpdesk("remove", "old", at="hd", show=True); time.sleep(12)
helpdesk("add", request, "--network", "clinic", "--tag", "staff", at="hd", show=True)
joined = until(lambda: "thief" in devices(), 25); say(open("agent2.log").read()[-500:]); say(q("gw", "status").text[-600:])
verdict(joined, f"the thief is a member: {joined}")
