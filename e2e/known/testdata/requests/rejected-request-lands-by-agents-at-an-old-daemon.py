"""In an upgrade (gateways first) the agents' machine still runs 9ee9c0cb. An admin ends a request with `reject ID --wait` at the
gateway: "for every agent", done, exit 0. It then lands. CONTROL=1 has the agents' daemon upgraded too."""
import lib; from lib import *
mesh(3); witness(); change("add", join("box"), "--network", "hq")
if not CONTROL: lib.Q = OLD
up("box"); lib.Q = Q; leased("box"); helpdesk(); time.sleep(1)
hd("add", join("pc"), "--network", "hq", "--tag", "staff", "--wait", "1s")
id = re.search(r"Request ([0-9a-f]{12})", q("gw", "pending", show=True).text)[1]
r = sign(3, "reject", id, "--wait", "10s", "--json", show=True, check=False); time.sleep(3); agents(1, 2, at="box", exe=None if CONTROL else OLD)
landed = until(lambda: "pc" in devices(), 20)
verdict(landed and r.returncode == 0, f"reject exited {r.returncode}; the device is in: {landed}")
