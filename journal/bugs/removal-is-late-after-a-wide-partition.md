# A removal was late after a wide partition healed

- **Found by** the network simulator, in seed 833493. No other of 19,750 fresh seeds missed `cut-off`, `leased` or `sealed`: 16,250 at 0a06a1e5, and 3,500 at 3e247bca.
- **How it showed.** A third of 140 sites returned from a partition in which four orders had been signed. Dozens of uplinks were thin, some hubs' among them. One site had the third order only 39 s later, once the uplinks had recovered.
- **Cause.** Not traced. The guess is that the returning sites' traffic filled the thin hubs' uplinks, as in [a known case](tcp-comes-late-to-a-thin-hub.md).
- **Still open.** No fix was tried, and it has not been shown on daemons.
- **Test.** `TestKnownIssueARemovalIsLateAfterAWidePartitionHealsOverThinUplinks` in `internal/proof/sim/reach`.
