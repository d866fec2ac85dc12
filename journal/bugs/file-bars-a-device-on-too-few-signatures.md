# A file barred a device on too few signatures

**Found by** an independent tester (a model) of the log and the admins' commands.

**How it showed.** The quorum rose to six while a clinic was cut off. A removal waited with five. The clinic imported an ordinary export, which held the new quorum too, and barred the device for good.

**Cause.** An order names no position, and nothing said under which admins a set of signatures had been counted. The import gave the file's orders to the fast path before the checkpoint was read.

**Fix.** One rule for every carrier: `Bundle.Under` is the position that a reader must have reached before it counts the signatures. A file takes it from its checkpoint. The fast path and the ledger both leave signatures that are ahead of them.

**Cost.** An order in a file that brings new admins takes effect after the checkpoint is verified, not before. If that checkpoint cannot be taken, the order must come as text.

**Test.** `TestAFileIsJudgedByTheAdminsThatItProves`.

**Tried and dropped.** Putting the quorum into each signature would need no help from the carrier. It needs a new format, so it would protect no log that exists, and one signature would no longer fit a text message.
