# A returning device barred another on too few signatures

**Found by** an independent tester (a model) of the log and the admins' commands.

**How it showed.** With the quarantine on, a device that had been off while the quorum rose was handed the five suspending signatures ahead of the entry, and took them for an order.

**Cause.** As for [the file](file-bars-a-device-on-too-few-signatures.md). Looking for the same mistake found three more ways: the urgent flood, a push to a follower that is still catching up, and votes on a child of a change of admins whose seal had not come.

**Fix.** Urgent messages that name a key which they do not remove state `Under`, in a field that earlier releases pass over, and never share a message with a complete order. Pushes and answers take it from the sender's length. Votes under later admins are counted once those are in office.

**Cost.** A device that has missed a change of admins suspends nobody until it has caught up. A device of an earlier release still has the bug, and passes such signatures on without the position.

**Test.** `TestSignaturesShortOfTheQuorumBarNothingAtADeviceThatIsBehind`, `TestTheFastPathLeavesSignaturesThatCountUnderLaterAdmins` and `TestVotesCastUnderLaterAdminsWaitForTheirSeal`.

**Tried and dropped.** Sending only as many signatures as the quarantine needs. They add up across messages, and one is a quorum for a device that remembers only the founder.
