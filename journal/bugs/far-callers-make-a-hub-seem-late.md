# A hub that had lost callers took its far ones for a queue

**Found by** a model, in a run of 30,000 daemons whose devices logged "a hub is short of bandwidth or processor time" 13,000 times, nearly all just after faults.

**How it showed.** In the network simulator, a carrier renumbered 1,000 roamers. Hubs of 1 Gbit/s with idle processors then said that they were late, or set a budget. Their callers stop repeating orders to such a hub, wait 10 s before they give it up, and put off new links for minutes. No order was seen to be later for it.

**Cause.** A hub that has many callers to ask says at once that it is late, if its quickest answer of the second is slow. That was judged on the first few answers. Callers with a new address give none, so those few came from satellite sites, asked a second earlier. The near peers that should have shown the empty queue were asked later, or held back with the other callers.

**Fix.** Before it goes by a queue, the hub asks its nearest callers and its nearest hubs, and gives them their round trip and 0.15 s.

**Cost.** A hub with a real queue says so about 0.2 s later. One whose own timers are late still says so at once.

**Tests.** `TestAHubIsNotLateBecauseOnlyFarCallersAnswer` and `TestAHubWithAQueueIsLateThoughOnlyFarCallersAnswer` in `overlay`.
