# A phone that was let into a subnet later sent there in the clear

**Found by** an independent tester (a model) of phones and connectors.

**How it showed.** A phone was enrolled, and tagged afterwards. `why` said that it could reach the clinic's imaging box, and its packets went to a stranger with that address on another Wi-Fi.

**Cause.** Its `AllowedIPs` held only the subnets that a rule opened when the code was made. A daemon fences all of its networks' subnets.

**Fix.** The list has what a daemon would fence, and the gateway's own subnets.

**Second fix.** Another clinic's subnet that a rule opened later still leaked. The list now has every range and subnet in the log. That takes a home's printer from a phone if any clinic has the home's numbers,
and past about 150 different subnets it needs a file in place of a QR code. `--own-subnets` gives the short list. Listing the three private blocks instead would be short, but a Wi-Fi's own narrower route would win, and that is the case that leaks.

**What is left.** A subnet that is routed after the code was made. Nothing can change the app's list from outside.

**Cost.** More phones meet [the resolver of a routed Wi-Fi](phone-loses-dns-on-a-routed-wifi.md).

**Tests.** `TestItsOwnClinicsSubnetIsListedBeforeAnyRuleAllowsIt`, and `TestAnotherClinicsSubnetIsListedBeforeAnyRuleAllowsIt`, in `internal/device/gateway/phone`.
