# The largest removal was never logged

- **Found by** a developer (a model), who removed 110,000 of 200,000 members.
- **How it showed.** The order was in force, but every `approve` ended with "an entry holds at most 3670016 bytes". The removal waited for good, and each command then took 10 to 20 s. A file of 150,000 was refused only after the prompt, and 36 s of processor time.
- **Cause.** An order may name 110,000 keys, and an entry has room for about 107,000. The tools also put every ordered key that had no proposal into one change.
- **Fix.** A removal that no entry can hold is logged in parts of 80,000 once its order is complete. `remove` refuses over 110,000 devices before it previews them.
- **Cost.** The log then has the parts, and not the id that the admins approved.
- **Tests.** `TestARemovalThatNoEntryCanHoldIsLoggedInParts` in `internal/core/signer`, and `admin_huge_removal.txtar` in `internal/people/cli`.
