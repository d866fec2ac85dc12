# A LAN whose resolver had a member's address cut a laptop off

**Found by** an independent tester (a model) of the fix for [DNS on a wide LAN](dns-to-a-members-address-goes-to-a-wide-lan.md), which caused it. It
was never released.

**How it showed.** On 10.52.0.0/24 with its resolver at .2, a laptop could not resolve its hub's name.

**Cause.** Every resolver at a member's address was taken for that member.

**Fix.** One on a LAN that is numbered from within the mesh's range is that LAN's, as in the last release.

**Cost.** On such a LAN, a member that is named as the resolver is asked in the clear, as it is if the router has its address.

**Test.** `TestPlan`.
