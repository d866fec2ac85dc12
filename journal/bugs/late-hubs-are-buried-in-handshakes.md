# A hub that was late was buried in handshakes

- **Found by** the project's own lab, in `thin-hubs` and in a run of 30,000 devices.
- **How it showed.** With every hub on 256 kbit/s, a removal took up to 15 s, and its entry was not logged everywhere after a minute. Among 30,000 devices, a hub that was short of processor time left a flow silent for 23 s.
- **Cause.** Callers dial a late hub by TCP. Each thin hub took 500 dials in 15 s, and its callers then stayed on TCP, whose repeats obey no budget. Late answers also made a site ask all its hubs for the same entries.
- **Fix.** The hub can tell which dials are needless, since it hears their senders by UDP, so it keeps those waiting. A site asks congested hubs one at a time. [The runs](../thin-hubs.md#handshakes-that-wait) have the numbers.
- **Cost.** While a hub is late, a caller that needs TCP, at an address from which datagrams still come, may wait 8 s for that hub, or longer if it is congested. A silent hub or gateway can then delay an entry by 12 s more. At first each hub had 12 s of its own, which two liars could have added up.
- **Test.** `TestAHubKeepsOnlyNeedlessHandshakesWaiting` in `internal/network/route`, `TestCongestedHubsAreAskedOneAtATime` in `internal/core/replica`, and `scenarios/reach/thin-hubs.yaml`. The run of 30,000 was not repeated.
