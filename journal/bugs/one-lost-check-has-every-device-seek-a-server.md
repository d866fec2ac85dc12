# One lost check had every device look for a server

**Found by** the simulator, once other changes had moved its packets. A hub of 690 devices carried 776 kB in 20 s of calm, where 58 is usual.

**Cause.** A hub asked each of its servers once by UDP, and named it to the whole mesh if 3 s passed in silence. A server with no endpoint takes no knock, so one lost datagram had every device fetch its record and check it.

**Fix.** The hub asks twice more in those 3 s.

**Test.** `TestOneLostCheckOfAServerSetsNobodyLooking`.
