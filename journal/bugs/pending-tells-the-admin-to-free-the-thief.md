# `pending` told an admin to free a thief

- **Found by** an independent tester (a model) of removals.
- **How it showed.** After a false alarm on one device of two, `pending` called the other's removal rejected, and advised a `reject` that lifted its suspension.
- **Cause.** The note on leftover signatures, itself a recent fix, was due for the first device and then named the second.
- **Fix.** The note covers only devices that no waiting change removes.
- **Cost.** None.
- **Test.** `TestWhatIsLeftOfAListIsNotCalledRejected`.
