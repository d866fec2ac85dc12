# A replacement behind a leaver's removal kept her in

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `remove --owner` waited, and another admin proposed the swap of her laptop. `approve --all` covered both, and she kept a laptop with all her access.
- **Cause.** A removal names keys, and nothing related it to a later change whose device inherits or names the same owner.
- **Fix.** The tools refuse an addition, a replacement or a change of owner that gives a device to a person whose removal waits, or was saved after the change was made. A replacement's preview names an inherited owner.
- **Cost.** One admin's waiting removal of a person holds up that person's new devices, for each admin until that admin rejects it. A replacement that is approved before its admins hear of the removal still lands.
- **Test.** `TestNoChangeBesideALeaversRemovalGivesThatPersonADevice` in `internal/core/signer`.
