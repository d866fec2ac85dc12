# Whose word makes something done

## The problem

`--wait`, `report` and the page for staff said "done" or "on its way" by what one device held. A link outlasts its uplink by about 30 s, so having links showed nothing. Testers got a false answer from each with a pulled cable.

## Whose word

| option | verdict |
|---|---|
| any other device | a dark clinic's own gateway would confirm a removal that no other site has |
| every device, or every voucher | some clinic is always dark, so a script would never end |
| the sealed log | a frozen log would keep a theft's script waiting |
| **a quorum of vouchers** | chosen for `--wait`. No lease is renewed without one of them |
| **the site's gateway** | chosen for a removal by text, which is sent because the rest is out of reach |
| **one device at another site** | chosen for a report, which then floods by itself |

One call, `Confirm`, serves all three. Silence and failure both mean "not known".

## How to ask

| option | verdict |
|---|---|
| `receipts` | it canvasses the whole mesh, for each key |
| a receipt from each voucher | a removal of 5,000 keys would take 5,000 signatures from each |
| **the summary in a roll call's answer** | chosen for removals and withdrawals. It is one datagram each way, and the seventh release gives it |
| a new field in the message for reports | the seventh release refuses a message with an unknown field |
| **a new datagram beside the check-ins** | chosen for reports. The seventh release ignores it |

None of the rejected options was built.

## Cannot tell

A device that skipped entries cannot tell whether a change is in them. The first version went on waiting and exited with 3. A laptop never fetches those entries, so the command used all of its time, and a script would have looped. It now exits with 4.
