#!/usr/bin/env python3
"""usage: SCRIPT QMESH
The tool never makes an honest admin sign twice.
admin1's key and vote record are backed up. admin1 signs a change at a clinic with no uplink. Both files are restored to an empty directory, as on a new laptop,
and admin1 signs another change at head office. The uplink returns. CONTROL=1 leaves out the restore."""
import sys; sys.dont_write_bytecode = True
from lib import *
mesh("a-pc"); sh("tar -cf backup.tar admin1.key admin1.key.votes")
uplink("c", False); sign("c-gw", 1, "edit", "c-gw", "--tag", "one")
if not CONTROL: sh("rm admin1.key admin1.key.votes; tar -xf backup.tar")
sign("a-gw", 1, "edit", "a-pc", "--tag", "two", check=False, show=True)
uplink("c", True); q("c-gw", "export", "clinic.qmesh"); q("a-gw", "import", "clinic.qmesh", check=False)
frozen = until(lambda: status("a-gw")["frozen"], 10)
verdict(frozen, f"an honest admin who used one copy of the key {'is convicted, and the log is frozen' if frozen else 'is not convicted'}")
