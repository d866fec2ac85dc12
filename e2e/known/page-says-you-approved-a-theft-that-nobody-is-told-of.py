#!/usr/bin/env python3
"""usage: SCRIPT QMESH     (needs chromium, and the folder that packaging/signer.sh makes as qmesh-signer beside the program)
An admin who hears of a theft first finds the device on the page and approves, and the other admins are told.
That admin once approved a false alarm on the phone, which a quorum rejected. Now it is really stolen. CONTROL=1 has another admin sign the false alarm."""
import sys; sys.dont_write_bytecode = True
from lib import *
import itertools, re
shutil.which("chromium") or die("chromium is not installed")
mesh("a-pc", "a-phone", "c-desk"); URL = "http://localhost:8700"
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
session = cdp("Target.attachToTarget", targetId=cdp("Target.createTarget", url="about:blank")["targetId"], flatten=True)["sessionId"]
cdp("WebAuthn.enable"); cdp("WebAuthn.addVirtualAuthenticator", options=dict(protocol="ctap2", ctap2Version="ctap2_1", transport="internal", hasResidentKey=True, hasUserVerification=True, hasPrf=True, isUserVerified=True))

cdp("Page.navigate", url=serve()); click("Lock it with a passkey") or die("no key was made: " + page())
request = need(lambda: re.search(r"qmesh-admin1:\S+", page()), "the page shows no request")[0]
change("admin", "add", request, "--replace", "admin9"); finish(range(1, 6)); need(lambda: "Nothing waits for you" in page(), "the key was not enrolled")
def find(reason): cdp("Page.navigate", url=f"{URL}/#remove={devices('a-gw')['a-phone']['key']}&reason={reason}"); need(lambda: reason in page() and "Remove a-phone" in page(), "no card"); time.sleep(1)
if CONTROL: sign("a-gw", 8, "remove", "a-phone")
else: find("mislaid"); click("Approve the removal") or die(page())
alarm = need(lambda: pending("a-gw"), "the false alarm was not signed")[0]["id"]
for i in range(1, 6): sign("a-gw", i, "reject", alarm)
cdp("Page.navigate", url=URL + "/#"); need(lambda: not pending("a-gw") and not pending("c-desk") and "a-phone" not in page(), "the false alarm still waits")

find("stolen"); shown = page(); say("the page:", re.sub("\n+", " | ", shown))
offered = any(click(label, 2) for label in ("Approve the removal", "Sign again")); told = until(lambda: pending("a-gw"), 10)
verdict(not told, "the removal waits for the others" if told else f"the page {'says' if 'You approved it' in shown else 'does not say'} 'You approved it' and offers {'a' if offered else 'no'} way to sign, and nothing waits for any other admin")
