# A file from a dark site removed a device on five signatures of six

- **Found by** an independent tester (a model) of [the rule on former quorums](five-signatures-remove-a-device-after-the-quorum-rose.md).
- **How it showed.** Two of ten admins were replaced while a clinic was dark, so the quorum went from 6 to 5 and back. Five admins then signed at the clinic, which barred nothing. Its export removed the device at head office, and so did its return.
- **Cause.** A sender said that it had not obeyed a smaller quorum only if it knew of one. And a device that catches up obeyed the quorum of each entry that it passed.
- **Fix.** Every message and file that leaves a key open says so, and so does a text of several signatures. A fall of the quorum completes no order until the whole bundle has been read.
  An answer holds all the entries up to its sender's head or else a checkpoint, so a device that catches up now ends as one that jumps always did.
  A device of an earlier release still obeys the quorum that it passes, and is followed, so a mesh that is half upgraded agrees.
- **Cost.** About 90 bytes on each message with an incomplete order, in every mesh, and a line more in a text of several such signatures.
- **Tried first.** Qualifying only files, which left the clinic's return. Then a note beside every text: one signature no longer fitted in one text message, as the manual promises.
- **Still open.** So five texts of one signature each, imported together where their dates or a handover are held, still pass for an order that was obeyed: `TestSingleTextsFromASiteThatMissedADipStillAddUpToIt`.
  And a site that catches up from a peer which stopped at the lower quorum has [missed the rise](five-signatures-remove-a-device-after-the-quorum-rose.md#what-no-rule-can-give) like any other.
  So has one that hears the two entries in two messages. An independent tester (a model) of this fix showed that after an outage of 10 s, which its links outlived, and not after 40 s: `TestASiteThatHearsADipInTwoMessagesStillObeysIt`.
- **Tests.** `TestNothingRemovesADeviceByAQuorumThatCameAndWent` and the two after it in `internal/core/signer`, and `TestASiteThatMissedADipOfTheQuorumRemovesNothingByIt` in `internal/core/replica`.
