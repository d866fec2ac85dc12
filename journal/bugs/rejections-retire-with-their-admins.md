# What a quorum had rejected came back once its rejecters were replaced

- **Found by** a model that tested the real programs.
- **How it showed.** After both rejecters of three admins had new keys, a rejected enrolment or removal waited again, and `approve --all` completed it. After one rejecter was replaced, `pending` advised approving a rejected removal. The other way round, one rejection and one replaced key dropped a change with no notice, and a quorum's `approve` exited 0 and did nothing.
- **Cause.** Retired admins' words are not kept, so the tools count those admins as against a change. They did so only while one rejecter still served, and then for good. For a removal they ignored the releases that the retirement had logged.
- **Fix.** Retired admins count as against whether or not a rejecter serves. Since that is only a guess, `pending` says so in a note, and one approval by id from today's admins ends it. A removal whose signatures the log has released does not wait, until a signer asks again.
- **Cost.** An undecided change that outlasts a quorum of its admins must be approved by its id.
- **Still open.** A suspension returns if a rejecter's retirement was saved before the rejection, and is sealed after it. The retirement cannot log that release, and devices take no word from a retired key. Counting the word only where it is held would leave devices in disagreement. One more admin's rejection ends the suspension.
- **Tests.** Those in `internal/core/signer/rejecters_test.go`.
