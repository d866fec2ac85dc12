# A device that fell behind names the voters of a removal as its deciders

- **Found by** a developer (a model), while mending [the last gap of this kind](catching-up-still-erases-the-deciders-of-a-removal-seen-before-its-seal.md). It is open.
- **How it shows.** A device holds a removal's entry and is then cut off. Some admins decide the removal, and others log it. From a peer that does not know better the device gets an order made of the votes, and names those who only logged it.
- **Cause.** An order that comes just ahead of its votes is also what a device that is in touch gets.
- **Tried and undone.** Naming nobody if the order came over a minute after every vote made a device with a fast clock forget the signers of every removal. Requiring also that several votes came at once mended that.
  But an independent tester (a model) of the fix then completed a removal at a dark clinic and sent it by text, as the runbook says. Head office lost signers whom it had named rightly, which is worse than the bug.
- **Ruled out by reading.** Going by whether the sender was ahead: an order that a neighbour passes on would still mislead. A fix needs a peer's word that an order is the one that decided, which is a new message.
- **Test.** `known_test.go` in `internal/core/account`, which passes while the bug shows.
