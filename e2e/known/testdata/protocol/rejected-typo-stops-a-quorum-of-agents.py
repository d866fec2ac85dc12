#!/usr/bin/env python3
"""Promise: a quorum's approvals land a change. Here each of the five admins at work runs an agent.
One proposes an edit with a typo, a second approves it, and all five reject it. One laptop is off. The five approve the right edit,
and then a theft's removal. Neither is logged.
Cause: a key with an agent still votes for its own proposal (signer/sparing.go, proposes), and is then in doubt.
CONTROL=1 leaves the typo out.
OLD=FILE runs every daemon, and the tools and agents of admins 2 to 5, with that other binary."""
from lib import *
five, old = range(1, 6), os.environ.get("OLD", NEW)
install(old, None)
found(9)
enrol("laptop", "phone", "archive")
stop("laptop")
binary = lambda admin: NEW if admin == 1 else old
agents(five, binary)


def act(admin, *args):
    installed["gw"] = binary(admin)
    return sign(admin, *args, must=False, show=admin == 1)


if not CONTROL:
    typo = act(1, "edit", "archive", "--tag", "recrods").id
    act(2, "approve", typo)
    for admin in five:
        act(admin, "reject", typo)
right = act(1, "edit", "archive", "--tag", "records").id
for admin in 2, 3, 4, 5:
    act(admin, "approve", right)
edit = until(lambda: tagged("archive", "records"), 30)
for admin in five:
    act(admin, "remove", "phone", "--reason", "stolen")
removal = until(lambda: "remove phone" in run("gw", "log", "--all").stdout, 30)
run("gw", "pending", show=True)
run("gw", "log", "--last", 2, show=True)
need(not status()["frozen"], "the log froze")
verdict(not (edit and removal), f"with five approvals and five agents, the edit is logged: {edit}; the removal is logged: {removal}")
