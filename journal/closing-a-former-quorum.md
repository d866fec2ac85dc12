# When a former quorum ends

## The problem

Two independent testers (models) showed both sides on real daemons. Left open, three old keys of nine removed a device everywhere. Closed by growth, a dark site's removal stood only there.
A late certificate has the same bytes as a forged one, so only the time of the closing can be chosen. The right time is when every site knows the successor.

## The options

These were judged by argument. The two in bold were built.

| option | verdict |
|---|---|
| Every tool votes for a closing entry unasked, as for a seating | Each voter must call the roll, and an offline one cannot. A closing with too few votes would then hold up other changes |
| Each device refuses a former quorum once it thinks that all sites have heard | Devices would disagree about a removal |
| **The proposer's tool adds the closing to the next ordinary change** | It takes no further command or entry, the approvers see it, and format 4 can hold it |
| Growth and retirements never close | A sole founder would keep the power to remove |
| Refuse growth while any daemon is silent | Some laptop is always off. It is kept for format 4, by the vouchers' answers only |
| **The change names the quorums that it keeps open, if any daemon is silent** | It needs format 5. Stored logs mean what they did |

Asking only the vouchers was the first idea. The tester's dark clinic had no voucher, so the tool asks every daemon, up to 256. Beyond that, or while one stays off, the vouchers' answers are enough once the new admins have served for a lease.

## What is left

The former quorum stays open until somebody proposes a change other than a removal, and `status` warns meanwhile. A site that goes dark after a large step is proposed, and before it lands, can still be stranded. So can a site with no voucher that is dark for over a lease. Both [report the removal](outdated-removals.md).
