# Reports and webhooks

**Problem.** The mesh cut a device off in a tenth of a second, and the people took hours. A nurse had to find the one person with a
terminal, who had to phone five admins. Nothing told anyone that a removal waited.

## How a report travels

| option | outcome |
|---|---|
| A candidate entry in the log | Only admins sign entries. A member's object there would need the log's quotas, freezes and format switch, for something that grants nothing. |
| A new field in the bundle that replicas already compare | The first release refuses a bundle with an unknown field, so one report could have hidden an order from it. It would also have changed the digest, so old and new neighbours would never agree. |
| A datagram to each desk | No device knows which others are desks, and a site that is cut off would need a queue of its own. |
| **Its own message, flooded over the links** | Chosen. An old daemon refuses that one message and nothing else. With no report open, nothing is sent. |

None but the last was built: each of the others fails on something that can be read off the code.

The open set is small, so there is no comparison of sets. A new link is sent all of it, and every link again after 4 s, 16 s and so on up to
hourly. The repeats exist because a neighbour that is behind in the log refuses a report on a device that it does not know yet.

## What ends a report

The first plan had reports expire after a week, with a quota of five a day. Both need a clock.

- By the reporter's signed time, a thief backdates each report so that it expires at once, and sends another. And a laptop whose clock is wrong can't report.
- By the receiver's clock, a member that replays an expired report both alarms the admins and uses up the honest reporter's quota.

So nothing expires. The quota is five *open* reports, and only the admins can close one: by removing either device, or by a signed dismissal.
For the same reason a reporter can't withdraw a report, since withdrawing and reporting again would be an endless supply of text messages.
A closed report is not passed on. A device that still offers it is sent the dismissal.

One admin may dismiss. Asking a quorum to would cost a false alarm as much as a theft. The risk is a bad admin who silences a true report, so each dismissal is itself
posted to the other admins, with the name, and the member can report again. `approve --all` covers no report: admins run it from habit, and any member could then remove any device.

## The webhook

- [One budget](notifying-within-a-budget.md) decides what is posted when.
- The body had to be a line of `watch --json`, which ntfy would show raw. Its template headers pick the sentence out, and other servers ignore them. SMS gateways share no body format, but most take text in the URL.
- A redirect counts as a failure. Go's client turns the POST into a GET, and a sign-in page then answers 200.
- No post says "settled". It would double the messages, and the repeats simply stop.

## Figures

With 202 daemons at 36 sites, 100 ms round trips, 2% loss and two dead gateways, the last device announced a report 0.4 s after its command began, and at worst 1.6 s in 20.
The machine's load was about 600 on 32 cores. A tenth of a second of that is a deliberate pause, so that a removal's order is never in a race with a survey of what waits.

That survey first ran after every write to the disk, a lease's included, and then rested for twenty times as long as it took. On a starved machine the rest
could have outlasted the 2 s target. It now runs only when the ledger has changed, is charged by processor time, and no report waits for it.
