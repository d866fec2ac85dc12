# The audit named admins who had only voted unasked

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** In format 3 a grant stood at "5 of 5" for want of denials. Two other admins' unrelated commands voted for it, and the log and the CSV named all seven.
- **Cause.** The note of the first quorum was deleted if the same entry landed.
- **Fix.** It is kept if that entry has gained votes, and the audit names that quorum.
- **Cost.** A device that first hears all seven votes together still cannot tell. The wait for denials is format 3's own.
- **Test.** `TestVotesAfterTheQuorumDoNotDecideAChange` in `internal/core/account`. A device that cannot tell now names nobody: `TestVotesPastTheQuorumNameNoDecidersInFormat3` in `internal/device/daemon`.
