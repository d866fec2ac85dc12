# A reverse look-up of a member went to the LAN

**Found by** an independent tester (a model) of clinics in the field.

**How it showed.** A service looked up its caller's name. The LAN's resolver was asked, and in an outage the service waited for it.

**Cause.** Only the suffix was claimed from systemd-resolved, and only the suffix was filtered.

**Fix.** Both now cover the ranges' zones in `in-addr.arpa`.

**Test.** `TestAMembersAddressIsLookedUpInTheMeshAlone`, `TestMeshNamesAreNeverAskedOfTheLANsResolver`.
