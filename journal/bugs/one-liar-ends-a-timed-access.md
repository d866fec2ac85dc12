# One lying voucher ended a timed access early

**Found by** a model, reading the limits.

**How it showed.** One grant with a date a day ahead shut a locum out.

**Cause.** A device took the latest date of M grants.

**Fix.** It takes the M-th earliest of all its newest grants, which with M grants is the same. If they disagree it asks the panel itself, and holds its date for up to 6 s. My first test of disagreement compared the latest dates that grants could mean, so a slow start sent 69 laptops off site. It now allows for the delay.

A liar can still end a stored lease. A cut-off device has one witness of the time that it was off, and the same words from an honest gateway must end the lease of a snapshot.

**Cost.** While a liar grants, each device that it reaches asks the panel at each renewal.

**Test.** `TestLiarsCannotSetTheDateForward` and `TestALaterDateStandsIfNobodyElseAnswers` in `internal/core/lease`.
