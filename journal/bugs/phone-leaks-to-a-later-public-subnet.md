# A phone sent to a later public subnet in the clear

- **Found by** an independent tester (a model) of phones.
- **How it showed.** After `route add` of a subnet outside the private blocks, an enrolled phone sent there by its uplink. A range from `set range` was the same.
- **Cause.** The app's list of addresses is fixed, and the tools took no account of that. Only a list of the whole internet covers every later subnet, and the gateway would then have to carry all of a phone's traffic.
- **Fix.** The phones get the subnet first. The tools refuse to propose it while the mesh has a phone, until the admin states that each has been updated from `phone show --subnet`. Settings also list the public subnets of waiting changes.
- **Second fix.** A new tester found that the refusal named only the first of several subnets. It names them all.
- **Cost.** A script that adds such a subnet or range needs `--phones-updated`. No gateway can see a phone's list, so nothing checks that statement. Settings that are made at a site which has not heard of the change lack the subnet.
- **Test.** `phone_subnets.txtar` in `internal/people/cli`.
