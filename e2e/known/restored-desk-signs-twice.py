#!/usr/bin/env python3
"""usage: SCRIPT QMESH     (needs chromium, and the folder that packaging/signer.sh makes as qmesh-signer beside the program)
The tool never makes an honest admin sign twice, and no signature made from an old vote record is passed on.
A desk's machine is backed up. While its clinic has no uplink, its admin approves a change in the browser. The clinic's gateway goes down, the desk is restored, and the uplink returns.
The admin opens the page in a browser with empty storage, by the passkey, and approves another change. The gateway returns. CONTROL=1 leaves out the restore."""
import sys; sys.dont_write_bytecode = True
from lib import *
import itertools, re
shutil.which("chromium") or die("chromium is not installed")
mesh("a-pc", "c-desk"); URL = "http://localhost:8700"
def serve():
    p = running["desk"] = spawn([Q, "--state", f"{W}/c-desk", "desk", "admin10", "--url", URL], stdout=open("desk.out", "w"), stderr=open("desk.log", "w"))
    need(lambda: p.poll() is not None or URL in open("desk.out").read(), "no link") and p.poll() is None or die(open("desk.log").read())
    return open("desk.out").read().split()[0]

to_r, to_w = os.pipe(); from_r, from_w = os.pipe(); ids = itertools.count(1); session, unread = None, b""
spawn(["bash", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null', "-", "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe", f"--user-data-dir={W}/browser", "--no-first-run",
       "--no-proxy-server", "--disable-background-networking", "--disable-component-update", "--host-resolver-rules=MAP localhost 127.0.0.1, MAP * ~NOTFOUND"], stdin=to_r, stdout=from_w, stderr=sp.DEVNULL, env=dict(os.environ, HOME=W))
os.close(from_w)
def cdp(method, **params):
    global unread; id = next(ids)
    os.write(to_w, json.dumps(dict(id=id, method=method, params=params, **({"sessionId": session} if session else {}))).encode() + b"\0")
    while True:
        while b"\0" not in unread: unread += os.read(from_r, 1 << 16) or die("the browser has gone")
        message, unread = unread.split(b"\0", 1); message = json.loads(message)
        if message.get("id") == id: return message.get("result", {})
def run(code): return cdp("Runtime.evaluate", expression=code, returnByValue=True, userGesture=True).get("result", {}).get("value")
def page(): return run("document.body.innerText") or ""
def click(text, t=30): return until(lambda: run(f"[...document.querySelectorAll('button')].some(b => !b.disabled && b.textContent === {json.dumps(text)} && (b.click(), true))"), t)
def signed(at, id): return any("admin10" in c["signed"] for c in pending(at) if c["id"] == id)
session = cdp("Target.attachToTarget", targetId=cdp("Target.createTarget", url="about:blank")["targetId"], flatten=True)["sessionId"]
cdp("WebAuthn.enable"); cdp("WebAuthn.addVirtualAuthenticator", options=dict(protocol="ctap2", ctap2Version="ctap2_1", transport="internal", hasResidentKey=True, hasUserVerification=True, hasPrf=True, isUserVerified=True))

cdp("Page.navigate", url=serve()); click("Lock it with a passkey") or die("no key was made: " + page())
request = need(lambda: re.search(r"qmesh-admin1:\S+", page()), "the page shows no request")[0]
change("admin", "add", request, "--replace", "admin9"); finish(range(1, 6)); need(lambda: "Nothing waits for you" in page(), "the key was not enrolled")
down("desk"); synced(); down("c-desk"); sh("tar -C c-desk -cf backup.tar ."); up("c-desk"); serve()

uplink("c", False); first = sign("c-gw", 1, "edit", "c-gw", "--tag", "one").id
click("Approve") or die(page()); need(lambda: signed("c-gw", first), "the first approval did not count"); need(lambda: "You approved it" in page(), "the card did not change")
second = sign("a-gw", 2, "edit", "a-pc", "--tag", "two").id
cdp("Page.navigate", url="about:blank"); cdp("Storage.clearDataForOrigin", origin=URL, storageTypes="all")
down("c-gw"); down("desk"); down("c-desk")
if not CONTROL: sh("rm -r c-desk; mkdir -m 700 c-desk; tar -C c-desk -xf backup.tar")
up("c-desk"); say("the desk's daemon:", [w for w in status("c-desk")["warnings"] if "restored" in w]); uplink("c", True); serve()
need(lambda: second in [c["id"] for c in pending("c-desk")], "the desk did not catch up", 60)
cdp("Page.navigate", url=f"{URL}/#id={second}"); click("Unlock with my passkey") or die(page())
if until(lambda: "a-pc" in page(), 15) and click("Approve", 10): until(lambda: signed("a-gw", second), 15)
say("the page:", page().replace("\n", " | ")[:500])
up("c-gw"); frozen = until(lambda: status("a-gw")["frozen"], 25)
verdict(frozen, "an honest admin with one passkey and one desk " + (f"is convicted ({status('a-gw')['convicted']}), and the log is frozen" if frozen else "is not convicted"))
