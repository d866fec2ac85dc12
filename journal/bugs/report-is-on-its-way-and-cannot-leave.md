# A report was "on its way" while nothing could leave the clinic

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** For about 30 s after the uplink was cut, the page said so in green, and never corrected it. `qmesh report` said the same. The page also sent the last reason with the next report.

**Cause.** Both went by the links, which outlast the uplink. No message said that a report had arrived.

**Fix.** The device asks vouchers at other sites whether they hold the report. One that has found no gateway on its LAN needs two, since one may be its own on another subnet. A second tester found that case, and clinics that share one network. Until then, both say to phone an admin, and the page goes on asking. The page clears the reason.

**Cost.** Two new datagrams of 33 bytes, and up to 3 s. The seventh release does not answer them, so until the vouchers are upgraded the reporter is told to phone.

**Test.** `TestADarkClinicsOwnGatewayIsNotElsewhere` in `internal/device/daemon`, `TestThePageAwaitsAnotherDevicesWord` in `internal/people/staffpage`, `TestANurseUsesThePageFromTheMenu` in `e2e/desks`, and `scripting_unconfirmed.txtar`.
