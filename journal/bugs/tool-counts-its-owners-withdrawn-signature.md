# A tool counts a signature that its owner has withdrawn

- **Found by** the simulator, at seed 81030981. It has not been shown on the real programs.
- **How it shows.** Two admins sign against a device and withdraw, one of them signs again, and a third signs. The other's tool then reads a device that has not heard its withdrawal, and takes the three for a complete order.
- **Cause.** `chain.Load` counts the signatures in the device's votes before the tool has added its owner's words, and a bar is for good. Why the device had not counted the same three was not traced.
- **Not fixed.** Nothing has been tried. The tool could load its owner's withdrawals first.
- **Test.** `TestKnownIssueAToolCountsASignatureThatItsOwnerHasWithdrawn` in `internal/proof/sim` is expected to fail.
