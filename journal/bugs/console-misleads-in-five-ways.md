# The console misled in five ways

- **Found by** an independent tester (a model).
- **How it showed.** The search of rules hid a pattern that lets the clinic in. Healthy sites were `degraded` for 4 s after a restart. A delegation that one admin had stopped looked active, in `delegate list` too. Access gave a flag of the command and a raw refusal, and lost its question on a reload. The lease bar was cut off at 320 px.
- **Cause.** The search compared only text. A link to a gateway counted as having heard its site. The lists read only the accepted roster.
- **Fix.** A rule is found by the networks that it lets in. A site is `unknown` until its pulse is known. Both lists show a revocation that waits.
- **Cost.** The page of rules also reads what waits.
- **Test.** The tests of `internal/people/console` and `internal/people/words`, and `delegate.txtar` in `internal/people/cli`.
