# Thefts and the queue

**Problem.** With 280 changes to pairs' routes waiting, the advised `approve --all` took 129 s to sign a theft's removal, where `approve ID` took 0.3 s.
`pending` took 30 s, and the page showed no card in a minute. An earlier fix had capped the page's work, so that past 50 changes most cards went unchecked.
A helpdesk's removal that lacked one agent was shown to no admin at all.

The figures are for 9,800 devices and 140 pairs that all route 192.168.1.0/24, on three cores of a machine whose load was 80 to 130 on 32.
The queue renumbers pairs, edits and moves devices, adds rules and adds devices. The tools are `BenchmarkTheftBehindAQueue` and `BenchmarkHelpdeskBehindAQueue` in `internal/people/cli`, and `BenchmarkTable` in the wallet.

## What cost the square

| check | why | now |
|---|---|---|
| conflicts | every change of routes claimed the one subject "subnets", so each pair was applied in both orders: 9.1 s for 200 changes | a route takes its subnet in each of its gateway's networks, and depends on each wider subnet. 1,000 changes take 0.6 to 1.1 s |
| a pair's last subnet, a device's home | each was applied behind every other change that adds a route or joins a network: 1.7 s more for 200 | only behind those that edit the same device or its partner |
| a leaver's new device | each addition listed the whole queue and the saved entries again | once for the queue |
| what a card does together with the others | each card applied all the others: 0.6 s a card behind 1,000 | each change is applied about log n times |

**A subject for each gateway** was tried first, by the tester. It was quick, and missed two gateways of one clinic that take overlapping subnets.
A subject for each network would be slow again where all gateways share one. Two subnets overlap only if one holds the other, which fits the claims that there already were.
A random test compares the claims with applying every pair. In 60,000 seeds it found one miss: a replaced gateway whose standby had its routes, and whose successor had others.

**Leaving one change out** is done by halves: apply the second half and go into the first, and then the other way round.
That reorders changes, which would break an edit of a device that another change adds. So the halves are made of whole groups of changes that can conflict, and order is kept inside each group.
A group still costs its square. That takes hundreds of changes to one device, or to one network's rules with a withdrawal among them, and no removal waits for it.

## Linear is not enough

My first guess was that removing the square would do. It would not. One preview compares every device's plain addresses, which took 35 to 60 ms here, so the prompt for 1,000 changes took 70 s [until later](bugs/prompt-for-1000-changes-takes-a-minute.md).
So each tool now deals with the removals before it looks at the rest.

- **`approve --all`** asks about them and signs their orders, and then goes on. Running `approve ID` and then `approve --all` was the simpler design. But the admin who completes the order would then vote to pass the whole queue, and the others would need another round. So the first step casts no vote, and the second does not count as approving again.
- **`pending`** prints the reports before it reads the queue, and the removals before it checks the others.
- **The page** gets a removal's card whole, and the others with no Approve until the desk has checked them in the background, replacements first. Doing a slice of that work at each request needed no goroutine, but the first slice takes 3 s, and a theft would wait for it.
- **The desk** adds a new snapshot to the ledger that it holds, and keeps the result only if that encodes to the same bytes. An agent reads an unchanged snapshot once.

| behind 1,000 changes | to the theft |
|---|---|
| `pending` shows it | 0.9 to 1.2 s |
| `approve --all` asks, and has signed | 0.9 to 1.5 s, and 1.0 to 2.0 s |
| a desk that has just started lays its card | 0.9 s |
| a running desk does (`BenchmarkTheftAtARunningDesk`). Its page asks once a second | 0.24 s |

So the commands missed the target of 1 s in their worse runs. Most of what is left is loading the queue, which applies each entry. Sorting only the broken pairs, and looking each alias up once, took a third off that.
Five agents that share those three cores took 12 s longer to cut a device off behind that queue, and 6 s longer once they read it only when it changed. They were not timed on machines of their own.

## What was left

A profile of loading and surveying that queue took 0.87 s of processor time, with no one hot spot.

| part | before | change | after |
|---|---|---|---|
| encoding the settings, mostly the 256 precedents, again for each entry | 150 ms | the parent's bytes are copied | 55 ms |
| indexing every precedent's edits for each change | 70 ms | only the edited devices are indexed | not profiled again |
| the survey, which counts and checks what is ahead of each change | 100 ms | each entry's part is remembered | 65 ms, before the check was remembered too |
| looking for what each change follows | 40 ms | a set | not profiled again |

| to the theft, three runs each at a load of about 400 on 32 cores | before | after |
|---|---|---|
| `pending` shows it | 844, 933, 990 ms | 595, 665, 723 |
| `approve --all` asks | 824, 940, 1,001 | 614, 759, 834 |
| it has signed | 1,136 in one run, at a load of 70 | 752, 784, **1,025** |

The first two rows alternated the builds. A larger heap between collections (`GOGC=400`) took a fifth off `pending` and nothing off `approve`, so it was left out.
Signing the order from the accepted log alone would need no queue at all. It was not tried, because the checks for leavers and for too few vouchers read what waits.

## A stalled request

A delegate's request lives in memory for 15 minutes, and only agents look at it. There were two ways to show it.

- Listing open requests in each tool needs new code in `pending`, the gauges, the webhooks and the page, and a way to dismiss one. The removal would vanish after 15 minutes, or at a restart, before an admin wakes.
- **A report** is stored, repeated, shown everywhere and can be dismissed, and the previous release understands it. So the device at which the removal was asked for files one after 15 s. It is the daemon that does so, since the command may be interrupted. An agent's device follows after 30 to 60 s, if no report names the request.

A device may have five reports open. Stalled removals use three, and the others take their turns. Filing at once would wake the admins for every leaver.
At first the waiting ones were only in memory, and a dismissed report stood for every later asking of the same request. A tester (a model) found both. They are now stored, and each asking counts the reports from before it.
