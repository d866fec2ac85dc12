# Where a phone's key lives

## The problem

The admins are co-op members with phones. One theft took seven people and five terminals, and the thief kept all access meanwhile. An approval has to be
two taps, without handing the quorum to whoever runs a server.

## Options

Only the last was built. The others fail a requirement, so there was nothing to measure.

| option | verdict |
|---|---|
| the server holds the key, and a passkey authorises each use | a break-in takes the key at rest, with the admin asleep |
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

## What the page trusts

The signer in the browser verifies the log and writes every line that is signed. The desk supplies only counts of signatures and receipts, which it has verified itself.
The list never changes under the admin's finger: news brings a button that shows it. A signature leaves only after IndexedDB has stored the vote record with strict
durability, under a lock that other tabs share.
