# Agents opened terms that nobody could save

- **Found by** the simulator's `unattended` check, in 1 of the first 600 debates.
- **How it showed.** Two agents took turns to propose the same opener, each in a higher term, until a person decided the change in the way. Their pace only made that slower.
- **Cause.** The opener dropped a change that earlier admins had judged, so that change's voter could not sign it. It also dropped another, which needed that same admin's denial. The planner checked each drop by itself.
- **Fix.** An admin opens a term for decided changes only if enough admins could both sign it and deny all that it drops.
- **Cost.** None.
- **Test.** `TestAgentsOpenNoTermThatNobodyCouldSave` in `internal/core/signer`.
