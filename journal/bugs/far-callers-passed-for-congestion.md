# Removing far laptops throttled a relayed call

- **Found by** an independent tester (a model) of hubs and links.
- **How it showed.** Hubs were 20 ms apart, and 160 laptops 190 ms away. No link had a limit. Half of the laptops were removed, or lost power, and a relayed call between two others lost 40 to 97% of its packets for 11 to 28 s.
- **Cause.** A hub compared each second's quickest answer with the quickest that any peer had ever given. So a second in which it asked only far callers looked like a queue. It also went on asking barred and dead callers, and took their silence for loss.
- **Fix.** A hub keeps each peer's own least round trip, and forgets it after 10 to 20 minutes. When it could be judged full, it also asks its two nearest peers. Checks of barred peers, and of those that it has given up on, are not counted or repeated. The call then lost nothing.
- **Why not each peer's own least round trip alone.** A calm hub hardly asks its callers, so their first answers would come during congestion and hide it. So a distance is first learned in a second that shows an empty queue. The middle peer counts and not the best, or one member could hide a queue by answering slowly in calm.
- **Cost.** Two checks a second while a hub measures, and 32 bytes for each peer that it has measured.
- **Tests.** `TestFarCallersThatGoAreNotCongestion` and `TestAHubGetsUsedToASlowerLine` in `internal/network/overlay` fail without the fix. `TestAHubWithFarCallersStillSeesItsOwnQueue` guards the other side.
