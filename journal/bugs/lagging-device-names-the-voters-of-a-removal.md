# A device that fell behind named the voters of a removal as its deciders

- **Found by** a developer (a model), while mending [the last gap of this kind](catching-up-still-erases-the-deciders-of-a-removal-seen-before-its-seal.md).
- **How it showed.** A device held a removal's entry and was then cut off. Some admins decided the removal, and others logged it. The device got an order made of the votes, and named those who had only logged it.
- **Cause.** An order that comes just ahead of its votes is also what a device that is in touch gets. Only an entry that was new to the device showed that it had missed something.
- **Fix.** The times show it too. If the order came over a minute after every vote, and several votes came at once, the device names nobody, unless a peer sent it another order. **Still open** for a device that is back within that minute or missed only one vote, and in format 1, whose votes have no time. The time alone was tried first, and would have made a device with a fast clock forget the signers of every removal. Going by whether the sender was ahead was ruled out by reading: an order that a neighbour passes on would still mislead. Closing it takes a mark on the order, which is a new message.
- **Cost.** Where the last two approvals were given out of touch and came over a minute later, only the devices that were there name the signers.
- **Test.** `TestADeviceThatFellBehindAnEntryDoesNotNameItsVoters` in `internal/core/account`, and `known_test.go` there for what is left.
