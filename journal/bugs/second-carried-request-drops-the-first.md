# A second carried lease request dropped the first

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** A laptop imported the requests of two cut-off sites. Only the second was renewed.

**Cause.** It kept one unfinished request.

**Fix.** It keeps one for each of up to 32 sites, asks for them in turn, and refuses a further one.

**Cost.** None.

**Test.** `TestALaptopCarriesTheRequestsOfTwoSites`.
