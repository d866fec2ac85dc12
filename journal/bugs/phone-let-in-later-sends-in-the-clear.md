# A phone that was let into a subnet later sent there in the clear

**Found by** an independent tester (a model) of phones and connectors.

**How it showed.** A phone was enrolled, and tagged afterwards. `why` said that it could reach the clinic's imaging box, and its packets went to a stranger with that address on another Wi-Fi.

**Cause.** Its `AllowedIPs` held only the subnets that a rule opened when the code was made. A daemon fences all of its networks' subnets.

**Fix.** The list has what a daemon would fence, and the gateway's own subnets.

**What is left.** Another clinic's subnet that a rule opens later. Listing every subnet of the mesh would take a home's printer and modem from every phone, and not fit in a QR code. Nothing can change the app's list from outside.

**Cost.** More phones meet [the resolver of a routed Wi-Fi](phone-loses-dns-on-a-routed-wifi.md).

**Tests.** `TestItsOwnClinicsSubnetIsListedBeforeAnyRuleAllowsIt`, and for what is left `TestKnownBugAnotherClinicsSubnetIsNotListedUntilARuleAllowsIt`, in `internal/device/tunnel/phone`.
