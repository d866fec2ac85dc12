# One account of a removal

**Problem.** Four of nine admins signed a removal and withdrew. Five others then removed the device. The auditor's record named the four and one of the five,
with the reason that the four had given, and it verified. A phone that was suspended for a night by mistake left no trace in the record or the CSV.

Each of `pending`, the log, the record and the daemon's messages worked out "who signed" for itself. The log and the record took an entry's votes for the answer.
But a removal is decided by its order. The entry follows, and any admin's tool signs it unasked, even one whose owner was against. I first took this for the bug that revived withdrawn votes
once a key was barred. That made it worse, but with it fixed, an order that five admins complete by text and four others help to log still names the wrong people.

## Where the facts can live

A ledger drops an order once it is logged, and a withdrawal some entries later. It never held suspensions, which it computes.

| option | verdict |
|---|---|
| Put the deciding order and the withdrawals in the entry | Every device would agree, and it would be proved. But the entry is proposed at the first signature, before either exists, and a new entry would cost every admin a second signature. A false alarm has no entry at all |
| Log suspensions as changes | Each would need a quorum, which is what a suspension does without |
| Derive the history from the daemon's text log | It is rotated, summarised and unsigned |
| **Each device notes what its ledger is about to forget** | Chosen, and the only one built |

The note of a decision holds the signed order and withdrawals themselves, so a record that carries it still proves its names. It goes to the disk in the batch that holds the order, and costs no sync.
The price is that two devices can differ: one that was off knows less. It then falls back on the entry's voters, which is what every device said before.

A suspension's note is only the device's word. I considered keeping its signatures too, but one admin can sign a list of 110,000 keys and change its mind all night, and every device would store each.

Suspensions are placed in the history by the entry that was newest when they began, not by their times, so no clock decides the order of the rows.

## Two small things

Quoting a CSV cell does not stop `x;=1+1` in a spreadsheet that splits at semicolons, since the quote is then not at the start of a cell. So the apostrophe goes after the semicolon.

`--log` refused the 12 digits that `status` printed. Accepting them was the obvious fix, but a forger needs only 2⁴⁸ hashes to match 12 digits, and the flag exists to stop forgers. So `status` prints all 64.
