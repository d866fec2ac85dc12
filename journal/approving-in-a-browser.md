# Where a phone's key lives

## The problem

The admins are co-op members with phones. One theft took seven people and five terminals, and the thief kept all access meanwhile. An approval has to be
two taps, without handing the quorum to whoever runs a server.

## Options

Only the last was built at first. The others fail a requirement, so there was nothing to measure.

| option | verdict |
|---|---|
| the server holds the key, and a passkey authorises each use | a break-in takes the key at rest, with the admin asleep. It was [built later](passkeys-and-agents.md), with the key at an agent |
| the passkey itself is the admin's key | it signs WebAuthn's envelope and not an order's bytes, which older devices must still obey. And each vote of a queue would be a tap |
| a signer in JavaScript | a second implementation of the safety rules, where one slip is evidence of double-signing |
| a native app | two stores and two toolchains. It would remove the trust in the page's host, and is the thing to build if that trust is too much |
| **the Go signer as WebAssembly, with the key encrypted in the browser** | chosen |

## One desk for each admin

A host that serves the code can capture the key, and no browser lets a page pin its own code. So the design limits the damage to one key for each host.

My first plan was a check in the desk alone: a file in the state directory that names its admin. That covers the machine and nothing else, because two desks
share no state but the log. So the log records each desk's device, domain and certificate key.

I also began by comparing host names. But nine names under the co-op's one domain would have passed, and whoever holds that domain could get a certificate for each
and take the whole quorum. The rule is therefore on the registered domain. The list of public suffixes changes between releases, so the desk works the domain out and the log only compares strings.

Two enrolments that race both land, and then neither desk serves. Letting the first win would make the membership depend on their order.

## Who draws the cards

At first the browser verified the log and wrote every card, and the desk supplied only counts. So that no card moved under a finger, the list was drawn once and then
patched: by a poll, by the last tap, and by guesses about what a missing item meant. Trials beside nine daemons found ten ways in which the patches lied, such as
"4 of 5" on a device that was removed, and "not cut off" after one failed request. They had one cause, which was state in the page.

Now the desk lays out every card from the ledger, the reports and the vote record, and the page keeps nothing between two answers. That gave up no safety that was real, since
the desk serves the code anyway. The browser still verifies the log before it signs, and each button carries a digest of the words above it, which the browser works out again.

| | the browser draws | the desk draws |
|---|---|---|
| link to card at 9,800 members | 5.4 s | 0.4 s |
| the same with 300 changes waiting | 5 s | 0.5 s |
| tap to signature with 300 waiting | 10 s | 1.4 s |

Cards do move now. A button that is new or has moved ignores taps for 0.6 s, which replaces the button that said "More is waiting".

My first check for a desk that is cut off asked only the vouchers that it was linked to. A screenshot from another test showed it blaming itself when the one clinic
that it was linked to went dark. It now asks a few others before it says so.
Another screenshot, taken just after a removal on a healthy mesh, said "Not heard from, so phone them" of three clinics out of four. The receipts had only just been asked for.
A site now gets 5 s to answer first. Every test had waited for the right words to appear, and none had looked at what came before.

## Where the vote record lives

A notification on an iPhone opens a browser with empty storage, so the record can't live only in a browser. Two browsers with a copy each would be an honest admin signing twice.

The desk holds the record with a revision, and takes a signature only together with a later revision than it has. A browser that signed from an old record is refused, and its signatures go nowhere.
The browser stores its signing before it sends it, and sends it until it is answered, which is also how a tap outlives a lost signal. I planned a second outbox at the desk for a daemon that is down, and
dropped it: the browser has just fetched the log from that daemon, and its own retry covers the moment between.

The locked key is at the desk only under a passkey, whose secret can't be guessed. Under a passphrase, anyone on the internet could have tried guesses, where before they needed the phone as well.
