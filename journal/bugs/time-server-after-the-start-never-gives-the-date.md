# A time server that answered after the start never gave the date

- **Found by** an independent tester (a model) of the fix for [access that ends in a power cut](access-that-ends-in-a-power-cut-stays-open.md), which caused it.
- **How it showed.** Vouchers with no hardware clock booted with the right time, which timesyncd then confirmed. A rebooted archive went on refusing a locum.
- **Cause.** The daemon asked only at its start whether the clock was synchronised.
- **Fix.** It asks again for as long as it doubts the clock.
- **Cost.** A few system calls for each answer meanwhile.
- **Test.** `TestATimeServerThatConfirmsTheClocksGivesTheDate` in `internal/core/lease`.
