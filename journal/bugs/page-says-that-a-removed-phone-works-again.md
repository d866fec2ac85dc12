# The page said that a removed phone works again

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** An admin lost her signal while taking an approval back, and the others completed the removal. When her signal returned, the page showed a lasting green "works again".
- **Cause.** The sentence was fixed at the signing, and shown at the delivery.
- **Fix.** The signing keeps only what stays true, and the devices' keys. The desk says where those stand with each state, and the message follows it.
- **Cost.** None.
- **Test.** `TestATakeBackThatArrivesLateIsToldWhatHoldsThen` in `e2e/desks`.
