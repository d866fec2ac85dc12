# A theft was slow to sign while a huge removal waited

- **Found by** an independent tester (a model) of sizes.
- **How it showed.** One admin had proposed removing 99,000 of 100,000 devices. Each command that signed one laptop's removal then took 6 to 15 s, against half a second.
- **Cause.** Every command applied the waiting entry to the roster (2.1 s of a 4.6 s profile), and listed it twice (1.0 s).
- **Fix.** `remove` and `approve ID` set aside a waiting removal of over 10,000 devices, with the entries that rest on it, and sign as they would at a device that had not heard of it. If this admin has signed what is aside, or a quorum may have, they sign and send only the order in that way, and then read everything for the vote. They read everything first if the change is anything but the removal of a few ordinary members that it does not list. The theft's entry then no longer waits behind the undecided one either.
- **What lost.** Making the apply faster would have saved 0.7 s, unless it skipped steps, and every release must apply an entry alike. Always signing the order first and then loading everything sends the signature as early, but the command still takes 5 s, and its proposal has no entry to carry its reason meanwhile.
- **Cost.** The huge proposal loses its place, and its voters vote again. `approve --all` and `pending` still read it all, and so does the tool of an admin who has voted for its entry, which offers that vote again. Agents and desks [apply it once](huge-removal-grows-with-the-square.md).
- **Test.** `admin_huge_removal.txtar` in `internal/people/cli`, and `TestAHugeRemovalThatWaitsIsSetAsideForATheft` in `internal/core/signer`.
