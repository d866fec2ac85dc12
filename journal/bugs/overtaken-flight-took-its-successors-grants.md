# An overtaken flight took its successor's grants

- **Found by** the network simulator, in seed 707443, before any release had it.
- **How it showed.** After a heal, one border asked three hubs for fresh grants every 2 s, though its site had leases. Each time, every hub confirmed itself with all the vouchers.
- **Cause.** A relay may keep a fruitless flight out while a newer one leaves. The two had the same root, so the replies counted for the older, and the newer never landed.
- **Fix.** A reply counts for the newest flight with its root.
- **Test.** `TestOfTwoFlightsWithOneRootTheNewerLands` in `internal/core/lease`, and `TestRemovalsCrossHubsWhoseUplinksAreThin`.
