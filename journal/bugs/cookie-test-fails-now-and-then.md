# The test of a loaded phone's cookie failed now and then

**Found by** a CI run, which it refused. `TestALoadedPhoneGetsItsCookieBack` counted three initiations where it wants two. It then failed 8 times in 12,000 runs.

**Cause.** There were two, both in the test's mock of a phone. The product answered rightly in each.

- The mock sent everything to the gateway, whatever the destination. So the 288 cookies that wireguard-go meant for the sender of the junk went there too. If 128 of them still waited when the real response was read, the gateway was loaded itself, and asked for a cookie.
- The test released all of wireguard-go's workers at once, and sent the real initiation in the same instant. Each worker that finds no secret for cookies draws one, without looking again under the write lock. A late one spoiled the cookie that the gateway had just been given.

**Fix.** The mock delivers to the gateway only what is addressed to it. The test lets the workers finish the junk before the gateway sends. No simulated time passes, so the phone is still under load, and the assertion is unchanged: a phone that was not would take the first initiation.

**Wrong guess.** That the gateway's queue overflowed: it holds 1,024. With the first change alone, 5 runs in 12,500 still failed. With both, none of 12,500.

**Cost.** None.
