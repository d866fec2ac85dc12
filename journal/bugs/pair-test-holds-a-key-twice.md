# A test of pairs failed now and then

- **Found by** CI, and then in 13 runs of 20 on one core.
- **How it showed.** `TestAStandbyIsReadyAfterAnyNumberOfReplacements` failed with "a gateway answers for at most 8 others".
- **Cause.** The test's stand-in for the session table kept a key twice if it was given twice. The real table does not. The copy counted only if the background save had not yet run.
- **Fix.** The stand-in keeps each key once. The test's checks are unchanged.
- **Test.** That test, with `GOMAXPROCS=1` and `-count 40`.
