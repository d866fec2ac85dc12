# A LAN with no broadcasts hid a server

**Found by** an independent tester (a model) of orders and routes under faults. Once five neighbours used a server, no other site reached it and it reached none.

**Cause.** A peer that answers a probe on the LAN becomes a neighbour, so the server stopped being a border. But borders are known only from beacons, so it knew of no way in or out.

**Fix.** A device that hears of no gateway and no border with a lower key stays a border, or becomes one after 10 to 20 s. It does not in a lost site, where no border claims to be one,
or every device would look for hubs at a border's pace.

**Cost.** One link to a hub for each such device.

**Test.** `TestADeviceThatHearsOfNoBorderBecomesOne`.
