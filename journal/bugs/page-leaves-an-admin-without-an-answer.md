# The page left an admin without an answer

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** The deciding approval made its card vanish with no word. After a spare link that was cut short, "Unlock with my passkey" did nothing. A new admin's seating asked for the key's digits again.
- **Cause.** Only a rejection was followed once its card had gone. The bad link stayed in the address, and was tried at each refresh. A seating was worded as any change of admins.
- **Fix.** The page confirms the approval, names and drops the bad link, and does not warn of a seating.
- **Cost.** None.
- **Test.** `TestTheDecidingApprovalIsConfirmed` and `TestASpareLinkThatIsCutShortLocksNobodyOut` in `e2e/desks`, and `TestASeatingShowsItsVotes` in `internal/people/desk/wallet`.
