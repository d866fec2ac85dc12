# Any member could revive a used code

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A member renewed a removed laptop's ended code, and the next round admitted a second machine. The renewed code of a replacement made the whole file fail instead.
- **Cause.** Only the issuer's tool checked that a code was spent, and only by the row's name.
- **Fix.** [The log records the code](../codes-in-the-log.md), so a renewal gives it no second use.
- **Cost.** See that page.
- **Test.** `enrol_stolen.txtar` and `TestRandomStolenCodes`.
