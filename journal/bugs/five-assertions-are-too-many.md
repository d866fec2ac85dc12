# Five wide assertions were too many

- **Found by** an independent tester (a model) of large inputs.
- **How it showed.** With 140 clinics, the fifth `deny any -> any tcp/23` was over the limit.
- **Cause.** Every source was tried against destinations that no rule opens.
- **Fix.** One source is tried there, and each side is worked out once.
- **Cost.** None.
- **Test.** `TestManyWideAssertionsFitTheCoop` in `internal/core/policy/policyfile`.
