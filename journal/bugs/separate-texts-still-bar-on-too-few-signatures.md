# Separate texts barred a device on too few signatures

**Found by** an independent tester (a model) of the fixes to how signatures are counted.

**How it showed.** A clinic went dark before the quorum rose to six. Five admins each signed offline and texted it, and it barred the phone for good. Six texts in one message, on the other hand, were thrown away.

**Cause.** The first fix added its note only if the sender itself held an earlier quorum, and the note gave a position and no quorum.

**Fix.** Any text that is not complete has the note if the quorum has ever risen, and the note gives the quorum. A site that is behind takes the lines once that many signers are in one import.

**Cost.** In a mesh whose quorum has ever risen, one signature takes two text messages. At a site that missed the rise, messages must be imported together. A complete order on a list that also names a device with too few signatures is still refused there, since the site could not bar one without the other.

**Test.** `TestTextsFromApartNeedTheRisenQuorumTogether`.
