# A site that missed format 3 refuses single signatures after a rejection

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** One admin rejected a removal, and five others each texted a signature to a dark clinic. It took the first, refused the four that named the rejection, and kept the thief.
- **Cause.** Below format 3 a ledger takes such a signature only in a quorum, since a neighbour on the second release refuses any message that holds one.
- **Mended in part.** A text's signatures now make a quorum with those that the device holds. The refusal says to keep the message and import it with the others, as at a site that has missed a rise of the quorum. `TestTextsThatFollowARejectionAddToWhatASiteInFormat2Holds` in `internal/core/signer`.
- **Still open.** One at a time they are refused. Its script went with the support for releases before the fourth.
- **Weighed, and not built.** The ledger could hold them and pass none on. They must then stay out of what it gives its own tools too, because the third release's refuses to load them, so `import` and `pending` would count wrongly. Texts at two devices would still not add up.
