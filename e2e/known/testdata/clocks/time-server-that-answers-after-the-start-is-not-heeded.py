"""A locum's access ended an hour ago, in a power cut
after which the voucher's clock is two hours slow. The server's clock is right, and timesyncd says so 20 s after the daemon started, as is usual while an uplink comes up.
The locum goes on getting in. Cause: heedOwnClock runs only in Keeper.Step and asks for no wake, so nothing looks again until the lease has other work.
CONTROL=1: timesyncd has said so before the daemon starts."""
from clocklib import *
found(); enrol("srv"); enrol("locum", more=("--expires", "1h")); level("gw", "srv", "locum")
for d in "gw", "srv", "locum": down(d)
def synced(): os.makedirs("srv.run/systemd/timesync", exist_ok=True); open("srv.run/systemd/timesync/synchronized", "w").close()
if CONTROL: synced()
boot("gw"); time.sleep(1); skew("gw", 3); boot("srv", clock=7200); boot("locum"); leased("gw", "srv", "locum")
must(lambda: reaches("locum", "gw"), "the voucher has no date", 40); time.sleep(20); synced(); t = time.time()
out = until(lambda: time.sleep(2) or not any(reaches("locum", "srv") for _ in range(3)), int(os.environ.get("LIMIT", 90)))
verdict(not out, f"the locum {'was refused within' if out else 'still gets in after'} {time.time() - t:.0f} s; " + str([w[:60] for w in status("srv").get("warnings") or [] if "clock" in w]))
