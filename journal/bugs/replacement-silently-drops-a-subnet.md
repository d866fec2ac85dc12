# A replacement dropped a subnet in silence

- **Found by** an independent tester (a model) of phones, enrolment and webhooks.
- **How it showed.** After a gateway's removal, one machine of its /24 was routed through a laptop. The replacement then got none of the /24, though the prompt said "with its routes".
- **Cause.** The log drops an inherited route on any overlap, and makes no note.
- **Fix.** The tool refuses such a replacement unless the other gateway has the whole route, and warns approvers if the overlap comes later.
- **Cost.** The stopgap route must go first.
- **Test.** `TestAReplacementLeavesNoSubnetToNobody` in `internal/core/signer`.
