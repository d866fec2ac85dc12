# A text made up a quorum with a retired admin's withdrawn signature

- **Found by** an independent tester (a model) of freezes, reseats and history.
- **How it showed.** An admin signed a false alarm, which a clinic heard before it went dark. The admin took it back and was replaced. Four others later signed against that device by text, and the clinic alone barred it for good.
- **Cause.** A text warned a reader that was behind only if the quorum had risen. Files and messages do so for any change of admins. Nothing carries a retired admin's withdrawal.
- **Fix.** A text that is short also has the note if an admin has ever retired, and the note names those who serve. A site that is behind takes the lines only beside a quorum of those. That covers a retired admin's signature whether or not it was withdrawn.
- **Cost.** In a mesh from which an admin has retired, one signature takes two text messages. A site that missed the retirement must import the messages together, so no single one suspends a device there. Earlier releases do not read the note.
- **Test.** `TestATextAddsNothingToARetiredAdminsSignatureAtASiteThatIsBehind` in `internal/core/signer`.
