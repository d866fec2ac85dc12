# Clinics disagreed on a removal after an admin retired

**Found by** an independent tester (a model) of the log and the admins' commands.

**How it showed.** Five admins removed a phone at a cut-off clinic while one of them was replaced elsewhere. One had signed before starting the laptop's daemon, and then shut the laptop. After the heal the other clinics kept the phone.

**Cause.** The order needs each serving signer's date. To save traffic a date went one hop, at the moment of signing, and sync left it out until the admins had changed.

**Fix.** That exception is deleted. A date is pushed with its signature, and is part of what links compare.

**Cost.** About 130 bytes and one more signature to verify, on every device, for each signature on a removal. While a removal waits, a link to a device of the third release compares again every five minutes, since that release does not list dates.

**Test.** `TestADateGoesWhereverItsSignatureDoes`.
