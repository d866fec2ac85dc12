# A late addition repeated whole changes, in others' names

- **Found by** an independent tester (a model) of the fix for [edits that missed a late addition](revived-add-loses-the-expiry-that-was-saved-behind-it.md), which caused it. It was never released.
- **How it showed.** An addition was saved at a dark clinic and rejected unawares. When the clinic returned:
  - an edit of that device and another was applied to the other again, behind a newer edit, and left it in no network;
  - a phone's replacement brought back its group secret, which a device that had been removed since held;
  - `pending` credited the edit to the addition's signers.
- **Cause.** The whole change was owed again, as if it were in the addition's entry.
- **Fix.** Only the part that missed the device is owed: its edits, its seat as a voucher, and phones behind it. It has no removal and no secret, and is credited to the voters of the entry that held it.
  Whatever a later change names, of the same device's networks, tags, routes, gateway or end, is taken out of it. So is everything on a device that was added afresh.
- **A mistake on the way.** A part first counted as paid once the log held its nonce. With two late additions, the first one's part then lost the second its own.
- **Another.** A second such tester showed that an owed move of a phone was applied to the phone that had replaced it since. The part now passes to the successor, less what the replacement gave that.
- **Cost.** A part that shrinks while it waits gets another id, and needs approving again if the admins have changed.
- **Tests.** `revival_test.go` in `internal/core/signer`.
