# A pardon before a reseat stopped the log for good

- **Found by** an independent tester (a model) of freezes, reseats and history.
- **How it showed.** One of two vouchers was stolen, so its removal was saved and not sealed. The log then froze, and five admins ran the `pardon` that `pending` advised, all at one device. Every reseat was refused from then on.
- **Cause.** A thaw starts from the vouchers' lock, so that it accounts for every rival that the double-signer may have completed. It is thus a saved rival of any saved entry. Only the vouchers can choose between two, and nothing checked that they were there.
- **Fix.** The commands and the agent cast no vote on what would be the first saved rival of a saved entry, thaw or not, unless a quorum of vouchers answers. They say to reseat first. A desk withholds the card's button likewise.
- **Cost.** Such a thaw cannot be signed at a cut-off site, or proposed with no daemon. Asking takes 3 s if a voucher is silent, and a removal that an admin signs in the same command waits for it.
- **Test.** `TestAThawWaitsForAReseatIfItWouldRivalASavedEntry` in `internal/core/signer`, and `admin_thaw_reseat.txtar` in the commands' scripts.

## A thaw on the saved entry

An independent tester (a model) of the whole mesh lost the voucher after the last check. The last way out below is now built: a thaw extends the saved entry, and accounts for every entry above the lock.
`TestAReseatFollowsAThawOverAnOrdinarySavedEntry` and `TestAThawOnASavedEntryCarriesItsHiddenRival` show both halves.

We first left out every authority entry, thinking that a freeze forbids its seal. That was wrong: the vouchers seal it in the thaw's round, on their way to the thaw.
So a thaw now extends a saved change of the vouchers or the lease too, which `TestAThawExtendsASavedChangeOfVouchersOrLease` shows.

## Still open

Nobody may sign a child of a change of admins until that is accepted (A5), which a freeze forbids, so there the thaw is still a rival. The two entries can then both be saved: if the vouchers are lost after the last check, if the approvers have no daemon,
or by an earlier release's tool. `TestNoReseatFollowsAThawThatWasSavedAsTheVouchersWereLost` shows it. The log goes on if a quorum of the old vouchers returns. These were weighed:

| way out | why not |
|---|---|
| Let `--vouchers-destroyed` follow the thaw, which carries all of the other entry's changes | The lost vouchers may have sealed the other entry just before the freeze. A device that accepted it would be on a fork, though nobody lied |
| Ask the surviving vouchers whether they committed | Ruling out a seal takes more than V−Q of them. Only a set of two leaves that many, and it would need a new, durable promise never to commit |
| Draft the thaw on the saved entry | It frees no mesh that is stuck. And the thaw would not list a rival in that entry's slot, whose change is lost once the double-signer is retired |
| The same, and have the thaw list every entry above the lock | Built. A rival that was saved first would land behind the saved entry. And a saved change of admins must be accepted before any child is signed (A5), which a freeze forbids, so there the thaw stays a rival |
| Seal the change of admins during the freeze | A double-signer could then change the log after its conviction, and a rival that it had saved in secret would be void (A6). This one was also tried: 2,335 simulated storms with a double-signer and changes of admins all passed. It was still dropped, since a freeze is promised to stop changes |
| Let the new admins sign the thaw before their seal | A5 then forbids them to go back. If the vouchers seal a rival, honest admins are convicted or can never sign again |
| The first way, after a whole roll call in which every device says that it has not accepted the other entry | [Built](../../experiments/reseats/past-a-thaw.patch), in ten lines. The stuck log goes on, with the saved change in it. But the roll cannot ask the vouchers that are called destroyed. If one was only cut off, and had sealed the other entry before the freeze, the log forks though no admin lied. The patch's second test shows that. Today the option forks only with a liar, and a stop is better than a fork, so it was dropped |
