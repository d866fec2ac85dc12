# A phone sent to a later public subnet in the clear

- **Found by** an independent tester (a model) of phones.
- **How it showed.** After `route add` of a subnet outside the private blocks, an enrolled phone sent there by its uplink. A range from `set range` was the same.
- **Cause.** The app's list of addresses is fixed, and the tools took no account of that. Only a list of the whole internet covers every later subnet, and the gateway would then have to carry all of a phone's traffic.
- **Fix.** The tools refuse such a subnet while the mesh has a phone, and from [format 6](../format-6.md#public-subnets) so does the log.
- **First attempt.** The phones get the subnet first. The tools refuse to propose it while the mesh has a phone, until the admin states that each has been updated from `phone show --subnet`. Settings also list the public subnets of waiting changes.
  But no gateway can see a phone's list, so nothing checked that statement, and settings that were made at a site which had not heard of the change lacked the subnet.
- **Cost.** A mesh with phones cannot take on a LAN with public numbers.
- **Test.** `phone_subnets.txtar` in `internal/people/cli`, and `phones_test.go` in `internal/core/roster`.
