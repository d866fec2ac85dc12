#!/usr/bin/env python3
"""An admin signs 'rules remove' at a device that reaches no other, and is told to run it again at a connected device. That is refused with
"the network has no rule", though it has, and nothing is sent. CONTROL=1: it is run only at the connected device. HOW=set or HOW=untag for others."""
import sys; sys.dont_write_bytecode = True
from lib_loopback import *
mesh(3); A, B = "any -> any tcp/22", "any -> any tcp/443"; open("file", "w").write(B + "\n")
change("add", join("home"), "--network", "clinic", "--tag", "t"); change("rules", "add", "clinic", A, B); carry("gw", "home")
cmd = dict(remove=["rules", "remove", "clinic", A], set=["rules", "set", "clinic", "file"], untag=["edit", "home", "--untag", "t"])[os.environ.get("HOW", "remove")]
down("gw"); up("home")
if not CONTROL: need("Run this again" in sign(1, *cmd, at="home", show=True).text, "no advice to run it again")
down("home"); up("gw"); r = sign(1, *cmd, check=False, show=True)
verdict(r.returncode != 0 or not pending(), f"at the connected device it exits {r.returncode}, {len(pending())} changes wait, and the rules are {rules('clinic')}")
