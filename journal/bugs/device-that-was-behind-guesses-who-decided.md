# A device that was behind guesses who decided a removal, and when

- **Found by** the developers, who listed it as two known issues.
- **How it showed.** Before format 4, a device that held a removal's entry and then fell behind named that entry's voters as the deciders. One that was cut off dated a signature by a later vote.
- **Cause.** Any admin votes once the order is complete, and those votes add up to an order too. The device doubted them only if it had never seen the entry.
- **Fix.** A device that still lacked a vote 30 s after its date, when it barred the key, was out of touch. It dates no signature by that vote, and says that the deciders are unknown if their order may be made of such votes.
- **Cost.** Before format 4 they are also unknown where the last vote came by file, or from a clock over 30 s slow. **Left:** a device that comes back within 30 s of every vote that it missed sees just what a connected one does. Marking a vote as one that only logs would tell, but every released device refuses a vote with a second mark, and the first, its time, is needed for expiries. Format 4's certificates settle it.
- **Test.** `format3_test.go` in `internal/core/account`.
- **Second fix.** The guessing is deleted. Tools [sign certificates in every format](../old-formats.md), and an order of the old form names no deciders. `TestAnOrderOfFormat3NamesNoDeciders` replaces the earlier tests.
