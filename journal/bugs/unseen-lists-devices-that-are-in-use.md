# `--unseen` listed devices that were in use

- **Found by** an independent tester (a model) of the operator's everyday tools.
- **How it showed.** A laptop that was used during its gateway's outage was listed seconds later. So were laptops at a site with no voucher, while they talked to the voucher itself. Admins remove devices on that word.
- **Cause.** A silence was summed across the gateway's breaks. A remote voucher ignored its tunnels, and took the day between two check-ins for silence.
- **Fix.** Only time in which use would have been noticed counts: a break starts the silence again, a remote device's begins a day after its last sighting, and traffic is a sighting. The command names the devices that it cannot tell about.
- **Cost.** After a gateway restarts, `--unseen 60d` lists none of its devices for 60 days. `--seen` still dates them.
- **Test.** `TestTimeInWhichUseWouldGoUnnoticedIsNotUnseen` and `TestADeviceIsUnseenOnlyForAsLongAsItsGatewayHasWatched` in `internal/device/sightings`.
