#!/usr/bin/env python3
"""Promise: a change is dropped once unbacked or rejected by a quorum; for 'reject --wait' that is done.
A reseat is proposed, the old voucher comes back, and all three admins reject the reseat, as the guide says. It stays in 'pending' with
"Next: qmesh approve", and 'reject --wait' exits 3, until some unrelated change is accepted.
Cause: board.backed (signer/backing.go) keeps a reseat that is turned down until the log has gone on, and the outcome and advice follow that.
CONTROL=1 rejects an ordinary change instead."""
from lib import *
mesh(3); enrol("b", "spare"); change("voucher", "add", "b"); time.sleep(1); down("b")
id = sign(1, *(["edit", "gw", "--tag", "x"] if CONTROL else ["reseat", "gw", "spare"])).id
up("b"); time.sleep(2)
for admin in 1, 2, 3: sign(admin, "reject", id)
code = sign(1, "reject", id, "--wait", "5s", check=False, show=True).returncode; q("gw", "pending", show=True)
verdict(code or pending(), f"'reject --wait' exits {code}, and {len(pending())} change still waits")
