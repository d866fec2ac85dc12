# A reseat that every admin had rejected still waited

- **Found by** an independent tester (a model) of reseats.
- **How it showed.** The old voucher came back, and all three admins rejected the reseat. `pending` went on advising them to approve it, and `reject --wait` exited with 3, until some other change was accepted.
- **Cause.** A rejected reseat stayed listed for as long as any of its motions extended the head, even once the admins' denials had disproved them all.
- **Fix.** It stays only while one of its motions could still be confirmed.
- **Cost.** None.
- **Test.** `TestAReseatThatIsTurnedDownAndCalledOffNoLongerWaits` in `internal/core/signer`.
