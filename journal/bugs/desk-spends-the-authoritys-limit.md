# An installed desk can spend its certificate authority's limit

**Found by** an independent tester (a model) of the operator's tools, under a real systemd. **Open.**

**How it shows.** While the name does not lead to the desk, a test authority saw 10 to 18 failed validations in 30 s. Let's Encrypt publishes a limit of five an hour, so mending the name would not help at once.

**Cause.** A desk with no certificate exits, and its service starts it 3 s later.

**Considered, and not built.** systemd 252 has no growing delay. A wait that is kept on disk would have to tell a failed validation from an uplink that is down, or a desk would come back late from a power cut, and autocert gives the first no type.

**Test.** `TestKnownIssueEachStartAsksAnAuthorityThatHasJustRefused` in `internal/people/desk` passes while it shows.
