#!/usr/bin/env python3
"""The hub runs 724c1cf4, and the computer of an admin is upgraded. The PC that filed a report is removed, and the admin dismisses the report. Her computer goes off, and the hub is upgraded.
The dismissed report is open again. CONTROL=1 removes another PC."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    DEFAULT[0] = old(); hub = found(); a = Site(); desk = Device("admin-pc", Site()); desk.exe = BIN
    front, other, laptop, _ = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("front-desk", "other", "laptop")], (desk, "hq"))
    front.q("report", "laptop", "--reason", "cannot find it"); need(until(lambda: desk.status().get("reported"), 20), "no report")
    gone = other if CONTROL else front; gone.stop(); change(hub, "remove", gone); level()
    id = re.search(r"\b[0-9a-f]{8,}\b", desk.tell("pending").stdout)[0]; need(tell(desk, 1, "reject", id).returncode == 0, "not dismissed"); sleep(6)
    need(not desk.status().get("reported"), "still open"); desk.stop(); hub.stop(); hub.exe = BIN; hub.start(); need(until(hub.leased, 30), "no hub"); sleep(15)
    back = "cannot find it" in hub.tell("pending").text
    return back, f"the dismissed report is open at the hub: {back}"
run(story)
