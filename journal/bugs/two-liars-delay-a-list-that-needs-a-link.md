# Two liars, or a dead hub, delay a list that needs a link

- **Found by** an independent tester (a model) of large removals. It is still open.
- **How it showed.** 130 lone laptops had three hubs of 2 Mbit/s, and two of those withheld a removal of 600. The last laptop barred the keys after 23, 33 and 34 s in three runs on busy cores, and after 47 s in one run before [the work on large removals](../large-removals-among-100000.md). A removal of 1,000 took 33 and 36 s with cores to spare, and 14 s with no liar. With 70 laptops, 2,000 keys took 17 s and 5,000 took 28 s. A theft behind the 600 took 2.7 s.
- **No liar is needed.** If one of the three hubs dies as a removal of 1,000 is signed, it took 33 to 39 s.
- **Cause.** I traced one run. A laptop had the honest hub's offer after 2.4 s, and left the list to its own link for 6 s more. Then about 70 laptops linked to that hub within 3 s, and each pulled the entry as well as the list. The hub became congested, and cut its budget. Orders in datagrams go first under a budget, but a list on a link does not, so the last laptop's new link brought nothing for 22 s. It got the list from another laptop.
- **Not tried.** Nothing paces the handshakes at the hub, or lets a device that lacks a list dial a hub that is tight. Allowing a larger datagram would only move the limit from 500 keys. The fix that I would try is to let a link's list go first under a budget, as an order does, and to spread the dials. That changes how a thin hub recovers, which takes thousands of simulated seeds to check.
- **Test.** `scenarios/two-liars-and-a-list.yaml` failed its `cut-off` in two of those three runs. `experiments/key-lists/dead-hub-and-a-list.yaml` shows the dead hub.

## An attempt that was not enough

I traced the dials, offers and messages of every daemon in ten runs on busy cores. With two liars the honest hub is nearly idle for 6 s, and then has more to send than its uplink carries. [The patch](../../experiments/key-lists/link-sooner-for-a-list.patch) has a change for each of these:

| What the traces showed | The change |
|---|---|
| The hub offers the list to 87 unlinked callers in one burst, and about a third hear of it only after 5 to 19 s. | The offers are spread over 0.6 s. |
| A laptop waits 5 to 6 s before it dials the hub that has made the offer. | It waits 1 to 3 s, if no link has offered the list. |
| Laptops pull in datagrams meanwhile. The answers, of 6 KB each, took up to 40% of the uplink and barred nothing. | A device does not pull in datagrams from a peer whose list it awaits. |
| A new link brings the entry, and then the list again. | It asks for the list first. |
| After an order, a full hub falls at once to 16 KB/s, and callers make no link to it. | After a list it cuts its budget by steps. |

I then ran each version three times in turn on a quiet machine of 32 cores, with four meshes at once. The times run from the first device that barred the keys. Each run was stopped about 30 to 35 s after that, so "over" means that some devices had not barred them by then.

| Case | Half, before | Half, with the patch | Last, before | Last, with the patch |
|---|---|---|---|---|
| two liars, 600 keys | 11, 7, 11 s | 13, 12 s | over 28, 27, 30 s | over 33, 28 s |
| two liars, 1,000 keys | 14, 16, 14 s | 8, 8, 8 s | over 31, over 29, 30 s | 30, over 28, 24 s |
| a hub dies at 16 s, 1,000 keys | 3, 3, 3 s | 3, 3, 3 s | over 29, over 29, over 31 s | over 27, 15, over 33 s |
| a hub dies at 15 s, 1,000 keys | 2, 2, 2 s | 3, 3 s | over 31, over 28, 28 s | over 25, over 30 s |

Two runs with the patch crossed midnight, which spoilt my script's times. In one of those, with a dead hub, seven devices had not barred the keys by the end.

**Why it is not in use.** The last laptop is little sooner. And in two of the six runs with the patch and a dead hub, no device had barred the theft behind the list by the end. That happened in no run without it, and I did not find out why.

**My wrong guess** was that the waits which are meant for entries made the tail. Shortening one moved the median only. In the traces with the patch, the last laptops had dialled by 6 s, and their handshakes or their links then stalled for up to 20 s on the full uplink. The messages about leases and the secret that follow each entry add up to 100 KB/s to that uplink, of 250 KB/s.

## It is older than the work on speed

The tester's two runs of the dead hub on 7342cc2d took 14 and 27 s, so it looked new. I ran three versions twice in turn on eight cores, and stopped each run about 35 s after the order. Of 142 devices, this many had not barred the keys by then:

| Version | Devices |
|---|---|
| 7342cc2d | 11 and 7 |
| this one | 10 and 9 |
| this one, with no pulls from leads and no time left to the links | 11 and 11 |
