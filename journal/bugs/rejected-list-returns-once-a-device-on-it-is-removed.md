# A rejected list returned once a device on it was removed

- **Found by** an independent tester (a model) of the latest fixes.
- **How it showed.** A quorum rejected a list of a stolen and an innocent device. Once the thief was removed, the list waited again, and `approve --all` suspended the other.
- **Cause.** A list counted as rejected only while each of its keys had signatures that a quorum opposed.
- **Fix.** A key that is removed no longer counts against that.
- **Cost.** None.
- **Test.** `TestRejectingAWrongListLeavesTheRightRemovalBe`.
