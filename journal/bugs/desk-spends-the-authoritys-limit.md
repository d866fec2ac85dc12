# An installed desk can spend its certificate authority's limit

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it shows.** While the name does not lead to the desk, a test authority saw 10 to 18 failed validations in 30 s. Let's Encrypt publishes a limit of five an hour, so mending the name would not help at once.

**Cause.** A desk with no certificate exits, and its service starts it 3 s later.

**Fix.** The desk stays up, and asks again after 5, 10, 20 and then every 30 minutes. That is four attempts in the first hour. Visitors' handshakes wait for the same time, or a scanner could spend the limit.
autocert's errors do not tell a refusal from an uplink that is down, so the desk notes whether the authority answered at all. If it did not, the desk tries again in 5 s, and so is not late after a power cut.

A wait on disk lost: an owner who has mended the name restarts the desk, and wants an attempt at once. systemd 252 has no growing delay.

**Test.** `TestADeskWithNoCertificateStaysWithinItsAuthoritysHourlyLimit` in `internal/people/desk`.
