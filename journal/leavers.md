# Cutting leavers off by a directory

## The problem

Far more devices leave with their owners than are stolen, and a model that played the co-op's IT lead had to write a script for them. That script had one `remove --owner` for each leaver, and took 41 s for 20.
A directory names those who are there. So a leaver looks just like a row that an export has lost, and a removed key never returns. Both mistakes cost: a false leaver stops care, and a missed one keeps patients' records.

## What counts as having left

| rule | what goes wrong |
|---|---|
| The owner is not in the list | The first run removes every device of "Front desk", of a vendor, and of each mistyped name |
| Only disabled accounts | Many directories delete, and most exports list only current staff |
| **Disabled, or in an earlier list and not in this one** | It needs a memory, which can be lost. Kept |

The memory is a file beside the delegate's key. The log was no place for it: it would put every employee's name on every laptop.
A lost memory fails safe for care, and silently keeps whoever left meanwhile. Refusing to start without one would have needed a flag at every first run, which a timer would then carry for ever.
One rule covers it: **the admins hear of each owner whom the directory has never had.** That also catches a restored memory, and a helpdesk's typing mistake, which keeps a leaver just as well.

Disabled accounts hid a trap. Active Directory's accounts are often made, disabled, before a first day, and the laptop is enrolled that week. So an account that appears disabled has not left. The first run cannot know, and [now asks a person](evidence-of-leaving.md).

## Names

Case, spacing and Unicode's composition are ignored. Accents are not, since José and Jose may both work there. An export that starts to drop accents would then remove the few people who have them, which is under any share.
So when one name goes in the run in which a like one comes, the device stays and the admins are asked. The same rule covers `00412` saved as `412`, a changed mail domain, and UTF-8 read as Latin-1.

A server's accounts have ids, so a rename is seen as one. A file can have a column for them. A plain `id` is not read: if it is a row's number, each leaver passes for renamed.

**Found by the random test.** After a directory is built afresh, all ids are new. Someone who had been renamed earlier then lost the devices recorded under the old name, because the only account that ever had that name was gone. Such a name is now in doubt.

## A file that is cut short

CSV marks no end.

| guard | why not, or why |
|---|---|
| Demand a final line end | Many programs write none, and an exporter that dies has written whole lines |
| Demand a last row with a count | No exporter writes one |
| The share alone | A file sorted by clinic loses its last clinic, which is 0.7% of the co-op |
| **The last row of the previous file must be there** | Kept. It stops a real leaver once in as many times as there are staff, and a person then accepts the plan |

A test cuts three files at every byte. Its first run failed on a file whose last row repeated its first, so the mark is now the last account to appear.
That guard was blind to an export that changes its order and is cut at a line's end. So the old last row must also be the last of the rows that both files have. A shuffled file passes that once in as many times as it has rows.
Comparing the whole order would refuse most weeks of a file that is sorted by clinic, since people move. An export with no fixed order now needs sorting, or a column that marks leavers.

## The shares

One share was the first design. A clinic is 0.7% of the devices, and a month's end may be 1%, so no single figure parts them. There is one for each network too. It counts only devices whose owners the directory knows: ten staff laptops among sixty shared machines would otherwise all go as 14%.

The override is the id of a plan, and not `--force`, which would end up in the timer. Devices that have passed the limits are remembered before any is asked for, so a run that is killed is finished by the next with no second override.

## Who hears of a refusal

| way | why not, or why |
|---|---|
| The exit code, and the journal | Nobody reads the journal of a timer that has worked for a year |
| The webhook of the sync's own daemon | Most daemons have none, so the default would be silence |
| A report | It names a device, and approving it removes that device |
| **An alert signed by the delegate, and flooded** | Kept. There is one for each delegate, so a device holds at most 16 |

A heartbeat [came later](#a-sync-that-has-stopped).

## Uses

A request spends its uses even if no agent answers. At a run every 15 minutes, a weekend without agents would spend 192 for each device. A run now follows its own open requests, and doubles its pause for each device, which makes about ten on the first day.
Asking for one device as a probe was the first idea. A device that the agents refuse would then have held up every other.

## Figures

`BenchmarkDirectorySync`, on two cores that also ran slapd, the daemon and five agents. Each is the mean of three runs, or two at 100,000, until the last device is barred.

| staff and devices | source | no leaver | one | 150 |
|---|---|---|---|---|
| 10,000 | CSV | 0.18 s | 0.55 s | 1.5 s |
| 10,000 | LDAP | 0.74 s | 1.8 s | 2.5 s |
| 100,000 | CSV | 1.1 s | 2.2 s | 4.2 s |
| 100,000 | LDAP | 5.0 s | 12 s | 15 s |

A server is read twice when a removal rests on someone's absence, because pages are no snapshot, and can miss an account that is moved meanwhile.

**A wrong guess.** The first run of the benchmark took 10 s for one leaver, which looked like the agents' cost. Its voucher had imported its log, so it counted as restored, and the agents waited their 8 s. `BenchmarkHelpdesk` had stopped working for the same reason.

## A sync that has stopped

A dead machine, a disabled timer and a lost key all look the same from elsewhere, so another device has to notice.

| way | why not, or why |
|---|---|
| systemd's `OnFailure`, or a check by the sync's own daemon | Neither outlives the machine |
| A metric, and a rule for Prometheus | The default would be silence |
| A period in the delegation | It needs a quorum to change a timer, and still needs a heartbeat |
| A heartbeat to the vouchers alone | A webhook may be on any member, so it needs a second kind of flood |
| **Each alert says when the next is due, and every device raises it once that has passed** | Kept. There is no new message, and "all is well" is an alert with no text |

The first objection to a heartbeat was a flood every 15 minutes. But a run need not repeat itself: it promises a quarter more time than it needs, and is silent until that quarter has gone.
With the timer's 4 hours that is under 24 messages of about 130 bytes a day on each link, and one more as a link opens. Those are counted, not measured.
Both ends go by the vouchers' date, since a sync whose own clock was a year fast would never be overdue. Each device stores the alert, or a power cut in a small mesh would forget the promise.
A device that is cut off cannot tell a stopped sync from its own silence, so the warning says "not heard here".

Notices had stood for one run. Standing for a week was the other choice, and is still a guess that somebody has read them. They now stand until a person accepts that plan, which deleted the queue of untold notices.

## A rename with no ids

The lists `ann, bea` and then `zoe, bea` are the same whether Ann became Zoe, or Ann left and Zoe was hired. A removed key never returns, so the sync now keeps the devices and asks.
It asks only if an account came in the run in which the person went, and ids do not part the two. That covers a file that gains or loses its ids, and a directory that is built afresh.

- **The cost.** A weekly file with neither ids nor a column that marks leavers needs a person in most weeks, and a leaver stays in until then, under a standing alert.
- **Refusing the whole plan** was less code, but would hold up the removal of people whose accounts are plainly disabled.
- **A wrong first version** left those devices out of the shares. One new row then let a lost clinic pass for twenty questions, and an older test caught that.
- **What it missed.** An export that lists someone under both names for one run looked like a hire and then a leaver, until [the question covered 30 days](evidence-of-leaving.md).
