# A waiting change of owner overwrote the successor's

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `edit OLD --owner ann` landed behind `add --replace OLD --owner bob`. Bob's new laptop was logged as Ann's, so `remove --owner bob` missed it.
- **Cause.** Every part of a waiting edit passed to the successor.
- **Fix.** In format 5 a place records that its replacement named an owner, and an earlier owner stays with the old device. Format 4 cannot record that, so the tools refuse the edit.
- **Cost.** In format 4 the edit must be proposed afresh even if the successor only inherited its owner.
- **Test.** "an owner behind a replacement for another person" in `TestAChangeDoesWhatItSaysBehindOthers`, in `internal/core/roster`.
