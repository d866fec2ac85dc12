# `--unseen` listed computers in use behind a voucher of the fifth release

- **Found by** an independent tester (a model) of the fixes to `--unseen`.
- **How it showed.** Computers at a site with no voucher were listed while they worked.
- **Cause.** [An earlier fix](unseen-lists-laptops-in-use-on-another-lan.md) moved the allowance of a day from the asker to the voucher that answers, and the fifth release makes none.
- **Fix.** The asker makes it too, for another network's devices.
- **Cost.** None.
- **Test.** `TestTimeInWhichUseWouldGoUnnoticedIsNotUnseen` in `internal/device/sightings`.
- **Since then.** That release no longer runs beside this one, so the fix and its test are gone.
