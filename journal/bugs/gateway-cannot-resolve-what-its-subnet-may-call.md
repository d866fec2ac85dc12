# A gateway could not resolve what its subnet may call

**Found by** an independent tester (a model) of clinics in the field.

**How it showed.** A rule let a scanner call another clinic's archive. The scanner's gateway recommended the archive's name in `status`, and answered NXDOMAIN for it.

**Cause.** A name was hidden unless the device itself could exchange something with that machine.

**Fix.** The device's subnets count too.

**Test.** `TestAGatewayResolvesWhatOnlyItsSubnetMayCall`.
