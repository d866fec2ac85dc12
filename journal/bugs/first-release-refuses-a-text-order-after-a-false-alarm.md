# The first release refused a text order after a false alarm

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** One signer had rejected the removal and signed again. `order` put that word first, and a dark clinic on the first release refused the whole text.

**Cause.** Such words were printed with every complete order.

**Fix.** A quorum on one line stands without them, so in format 1 they are left out.

**Cost.** None.

**Test.** `TestALogInFormat1`.

**Tried and dropped.** Leaving them out in every format. The site then goes on saying that the admin withdrew.
