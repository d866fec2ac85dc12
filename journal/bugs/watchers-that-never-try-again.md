# Two watchers never tried again

**Found by** a model, by reading.

**How it showed.** It was not seen.

**Cause.** The guards' netlink reader ended on any error but an overflow, and the witness on a failure to listen.

**Fix.** Both try again.

**Cost.** None.

**Test.** `TestAWitnessListensOnceItsPortIsFree`. The reader's errors could not be provoked, so that part has none.
