# One line by a new admin voided a text with a full quorum

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Six admins' lines reached a dark clinic in one message. It did not know one of them, refused the whole text as forged, and kept the thief.

**Cause.** Any line that failed to verify failed the import.

**Fix.** A line that the device cannot use is left out with a note. Only a damaged line, or having no usable one, fails the text.

**Cost.** None.

**Test.** `TestALineByAnUnknownAdminHoldsUpNoOther`.
