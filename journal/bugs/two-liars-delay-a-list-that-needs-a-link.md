# Two liars delay a list that needs a link

- **Found by** an independent tester (a model) of large removals. It is still open.
- **How it showed.** 130 lone laptops had three hubs of 2 Mbit/s, and two of those withheld a removal of 600. The last laptop barred the keys after 23, 33 and 34 s in three runs on busy cores, and after 47 s in one run before [the work on large removals](../large-removals-among-100000.md). A removal of 1,000 took 33 and 36 s with cores to spare, and 14 s with no liar. With 70 laptops, 2,000 keys took 17 s and 5,000 took 28 s. A theft behind the 600 took 2.7 s.
- **Cause.** I traced one run. A laptop had the honest hub's offer after 2.4 s, and left the list to its own link for 6 s more. Then about 70 laptops linked to that hub within 3 s, and each pulled the entry as well as the list. The hub became congested, and cut its budget. Orders in datagrams go first under a budget, but a list on a link does not, so the last laptop's new link brought nothing for 22 s. It got the list from another laptop.
- **Not tried.** Allowing a larger datagram would only move the limit from 500 keys. The fix that I would try is to let a link's list go first under a budget, as an order does, and to spread the dials. That changes how a thin hub recovers, which takes thousands of simulated seeds to check.
- **Test.** `scenarios/two-liars-and-a-list.yaml` failed its `cut-off` in two of those three runs.
