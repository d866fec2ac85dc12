# Multipath TCP left the tunnel

**Found by** a developer (a model), following a tester's list of what had not been tried.

**How it showed.** A server that announced its LAN address carried part of a connection between two mesh addresses in the clear.

**Cause.** The further paths run between addresses that are not the mesh's, so no guard owns them. Nor would a removal or a rule have stopped them.

**Fix.** The gate blanks the offer in each SYN, and both ends fall back to plain TCP. One upgraded gate on the way is enough.

**Cost.** No Multipath TCP through the mesh.

**Test.** `TestMultipathTCPStaysInTheTunnel`, `TestASYNLosesItsOfferOfOtherPathsAndNoMore`.
