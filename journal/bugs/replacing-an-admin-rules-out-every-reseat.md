# Replacing an admin at one desk ruled out every reseat

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** With the voucher destroyed, five honest admins saved a replacement and a removal. Every reseat was then refused.
- **Cause.** A spare opener had two votes, so disproving it took all three other admins. One was the outgoing admin, who cannot sign a motion that follows its retirement, and denials came only with motions.
- **Fix.** An outgoing admin who approves the reseat gives its denials in a recall on the last entry after which it serves. The rules already counted such denials. The other tools no longer take that recall for a wish to call the motion off.
- **Cost.** The outgoing admin must be present. Among five admins this history also takes `--vouchers-destroyed`, as any rival with two votes does.
- **Test.** `TestAReseatFollowsAReplacementAndARemovalAtOneDesk` in `internal/core/signer`.

Refusing the votes that make the spare openers was weighed and not built. Admins at a dark desk converge by those votes.
