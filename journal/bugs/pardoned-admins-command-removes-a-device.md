# A pardoned admin's unrelated command removed a device

- **Found by** an independent tester (a model) of the latest fixes.
- **How it showed.** After a pardon, that admin's `rotate` sent again an order that the conviction had taken back, and completed the removal.
- **Cause.** The vote record still held the order.
- **Fix.** A record forgets such removals when it first sees its admin's pardon.
- **Cost.** That admin approves them again.
- **Test.** `TestAPardonedAdminsOtherCommandRevivesNoRemoval`.
