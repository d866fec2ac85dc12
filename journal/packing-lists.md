# Packing a removal's list

## The problem

A removal of 300 took 12.7 s to reach the last device of `health-system-leavers`, and a theft a second later took 1.7 s.
[Abridging](mass-removal.md) helps only if the list has spread before the last signature. With agents, or a directory's sync, all the signatures come together.

A key takes 34 bytes. A hub of 10 Mbit/s has about 190 links, so one copy of 300 keys for each is 1.6 s of its uplink, and one of 5,000 is 26 s.
Each link carried the list at least twice, in the order and in the entry. Callers that were kept waiting for 3 s then linked to another hub, and fetched it again.

That is also why the 300 had slowed from 6.6 s to 9.0 with [one link and one window](taking-turns.md). All of those copies now waited for the window, and a writer that found it full slept for 150 ms.
I did not time those two causes apart.

## The options

Every device already holds the keys, in its membership. So the least that a list needs is its place there: about 6 bits for each of 5,000 among 100,000.

| option | bytes for 300; 5,000 | outcome |
|---|---|---|
| whole keys | 10,200; 170,000 | |
| each key's rank among all keys | 525; 5,000 | Not built. Any one addition that the reader has missed shifts every rank |
| three bytes of each key | 970; 16,000 | Not built. The simplest, but a reader that is 5,000 removals behind would find two keys for some prefix in three lists of four |
| **26 bits of each key, as steps from the last** | 900; 11,500 | Built. Such a reader fails on one list in three. Rice codes would save a further 18% |

The losers are arithmetic. The [earlier entry](mass-removal.md#the-options) had refused prefixes, since their meaning depends on the reader. What answers that is that packing changes nothing above it:

- It works on a message's bytes, and the reader gets those very bytes or an error. So one function serves orders, entries and answers, and signatures cover what they did.
- A reader that fails says so on its link, and gets whole messages for two minutes. A packed datagram that it cannot read is a lost one, and the repair is never only packed. So no bound on the cut-off has changed.
- A peer is sent packed messages only if its log is in format 6. Release 66a9f5b0 cannot hold such a log, and still gets orders by the repair.

The sender of an entry has often accepted it, so its keys are no longer members there. Each device therefore keeps the keys of the last minute's large removals.
My first version kept those that had never been members too, which no reader could know. An old test found that.

## What each change gained

These are single runs of `experiments/spread/six-hubs.yaml`, on a busy machine. Each row adds to the one above. Times are those of the last device.

| 300 keys | the removal | its entry | the theft behind it | a hub's bytes; cores |
|---|---|---|---|---|
| before, at 518ad1ca | 9.1 s | 9.3 s | 0.92 s | 13.4 MB; 0.27 |
| packed, in two datagrams | 0.93 s | 3.5 s | 0.97 s | 5.9 MB; 0.12 |

| 5,000 keys | the removal | its entry | the theft | a hub's bytes; seconds of processor |
|---|---|---|---|---|
| packed | 11.4 s | 12.0 s | 1.09 s | 14.2 MB; 20, in 38 s |
| far callers first, and light roamers | 10.9 s | 11.8 s | 1.33 s | 12.0 MB; 11, in 14 s from here on |
| roamers are light from their first summary, and like summaries share one answer | 8.8 s | 9.4 s | 1.33 s | 12.4 MB; 6.3 |
| [the hub's window](one-queue.md) is woken by acknowledgements, with the quick second round, and one read for a long certificate | 8.8 s | 9.1 s | 0.75 s | 13.2 MB; 7.0 |
| an entry leaves out the list that its order has brought | 7.8 s | 7.8 s | 0.86 s | 8.9 MB; 3.9 |
| not kept: turns of 2 s while the list spreads (`experiments/spread/bulky-turns.patch`) | 7.1 s | | 0.65 s | 8.8 MB; 4.5 |

I did not play 5,000 unpacked. The second row gained nothing because a roamer became light only at its next digest, after the removal.
The last row cut a hub's copies from 1,415 to 906, but its times are within the noise, and each liar would cost a roamer 2 s more.

An order of two datagrams would overflow a thin hub's router, so each of its turns goes in two waves. That was not timed by itself.

With all of that, at 9e7cdad8, the 10,000 devices of `health-system-leavers` barred the 300 in **0.76 s** and the theft in **0.86 s**, in one run. The entry took 6.2 s, where it had taken 12.8.
A swarm of `retired-tablets`, with each removal's signatures given at once, took 0.36 and 0.25 s. Its real daemons, on a quiet machine and in turn, took 1,113, 637 and 600 ms at 518ad1ca, and 645, 401 and 419 ms at 177244d1.

An independent tester (a model) found that a liar can still delay a list of 129 to 500 keys. A removal of 302 named a member that was added 2 s before, and a lone laptop's one link was to a hub that withheld that entry.
The laptop could not read the packed list, and waited 6.5 s for another link. That is what such a list took before, but I had written that it could no longer happen.
A device that cannot read such a datagram now also asks its sender, a second later and with no link. That brings the missing entry and the whole list: see `TestALyingFeedDelaysAnUnreadableListByASecond`. If that sender lies too, the wait is as before.

## What is left

**The 5,000 take three times their limit.** One packed copy for each link is 1.9 s of a hub's uplink, so about 2.5 s should do. The hub of 1 Gbit/s does serve its callers in about that time.
A hub of 10 Mbit/s has answered nearly all its callers within a second, but they finish at about 25 a second, which is a quarter of its uplink. Such a hub takes itself for twice as wide.
My guess is that its window lets its router overflow, and I did not trace that. Half the hubs also got the list only after 1 to 2 s, since it waits behind the first hubs' callers.

[A later trace](large-removals-among-100000.md#5000-keys-at-a-hub-of-10-mbits) found the causes.

A device spends about 0.4 s of processor time on 5,000 keys, nearly all after its gate has closed. A third of that applies the entry, and the rest has no peak.
