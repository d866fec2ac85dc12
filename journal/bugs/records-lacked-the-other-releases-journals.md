# A removal's record lacked the journals of the other release

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** In a half-upgraded mesh, a record had no journal from any device of the other release, and `devices --seen` said that live gateways did not answer.
- **Cause.** The fix for long answers on thin uplinks added a field that is encoded as an array. The CBOR library never omits those, so every datagram had it, and each release refused the other's.
- **Fix.** The field is a pointer. No other field that is new since the fifth release is an array held by value.
- **Cost.** None.
- **Test.** `TestAWholeAnswerHasOnlyTheFifthReleasesFields`
