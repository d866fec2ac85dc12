# A phone's card shows its gateway's key as its own

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** The line that adds a tagged phone ended with the gateway's key, far from the gateway's name.
- **Cause.** Any key that a line has not shown is put at its end.
- **Fix.** The gateway's key follows the gateway's name, on the page, in `pending` and in `log`.
- **Cost.** `log` prints such a line in the new order for old entries too.
- **Test.** `TestAPhonesCardPutsEachKeyBesideItsDevice`.
