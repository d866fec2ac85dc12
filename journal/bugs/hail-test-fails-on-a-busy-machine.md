# The test of hailing a member failed on a busy machine

**Found by** repeating every unit test under load.

**How it showed.** `TestHailAMemberBehindNAT` got the voucher's key, once in ten runs at a load average over 150. It did not repeat in 1,100 more.

**Cause.** The test waited for a direct route, and then read the route again for its address. That was the relay's, so the route had fallen back between the two. The product named the right device for the address that it was given.

**Fix.** It takes the kind and the address from one reading.

**Cost.** None.

**Test.** The same test.
