# A spare gateway sends its subnet's traffic to the internet

**Found by** an independent tester (a model) of upgrades and restores in a clinic.

**How it shows.** A spare with the old gateway's address forwards what routed machines send to the mesh by its default route until it is added, and redirects them to the router for 5 minutes more.

**Cause.** A device that awaits admission has no log, and its invitation names no range.

**Not fixed.** The runbook now turns forwarding on last. Earlier releases refuse an invitation with another field, so adding the ranges would stop enrolment in a mesh that is half upgraded.
Guarding the default range would be wrong just where an organisation has chosen another because it uses that one. A voucher could tell a waiting device the ranges, which needs a new message.

**Test.** `TestKnownASpareThatIsNotYetAddedForwardsInTheClear`.
