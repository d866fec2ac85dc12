# A theft was slow to sign while a huge removal waited

- **Found by** an independent tester (a model) of sizes.
- **How it showed.** One admin had proposed removing 99,000 of 100,000 devices. Each command that signed one laptop's removal then took 6 to 15 s, against half a second.
- **Cause.** Every command applied the waiting entry to the roster (2.1 s of a 4.6 s profile), and listed it twice (1.0 s).
- **Fix.** `remove` and `approve ID` set aside a waiting removal of over 10,000 devices, with the entries that rest on it, and sign as they would at a device that had not heard of it. They read everything if this admin has signed what is aside, if a quorum may have, or if the change is anything but the removal of a few ordinary members that it does not list. The theft's entry then no longer waits behind the undecided one either.
- **What lost.** Making the apply faster would have saved 0.7 s, unless it skipped steps, and every release must apply an entry alike. Signing the order first and then loading everything sends the signature as early, but the command still takes 5 s, and its proposal has no entry to carry its reason meanwhile.
- **Cost.** The huge proposal loses its place, and its voters vote again. An admin who has signed it, `approve --all` and `pending` still read it all, and so does everyone once a quorum may have signed. Agents and desks [apply it once](huge-removal-grows-with-the-square.md).
- **Tried, and undone.** Those admins signed only the order with the huge removal set aside, and then read everything for the vote. Behind a complete removal of 90,000 the order left after 2.4 s, against 7 s. The huge entry's voters gained little, since their tools offer that vote again, and so apply the entry.
  An independent tester (a model) found that this path passed over a leaver's newest device, and that its prompt and its counts came from the partial ledger and were false. The first has a plain cure, and the rest need a prompt that says nothing of the queue.
- **A second try** made the whole reading cheaper. The huge removal's approvers and summary were worked out twice for each change behind it, which took 1.5 s of its proposer's command and now takes 0.5. Two thefts then took 6.2 and 7.6 s of processor time, against 5.9 and 8.1, so the gain is within the noise. Applying the entry takes 2.1 s, decoding 0.7, listing 1.3 and signing 1.0.
- **Test.** `admin_huge_removal.txtar` in `internal/people/cli`, and `TestAHugeRemovalThatWaitsIsSetAsideForATheft` in `internal/core/signer`.
