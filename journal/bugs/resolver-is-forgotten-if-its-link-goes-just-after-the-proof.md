# A resolver was forgotten if its link went just after the proof

**Found by** a run of the tests under load.

**How it showed.** A laptop that left its clinic's LAN a moment after proving it asked a hotel in the clear.

**Cause.** Resolvers on a proved link were noted before that turn's new proofs, and so one turn late.

**Fix.** They are noted with the proof.

**Cost.** None.

**Test.** `TestAResolverThatIsNamedByHandStaysTheClinicsOnALANWithItsNumbers` needs the first saved proof to come with its resolver.
