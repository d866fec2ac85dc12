# A removal of thousands overran the bars' file

- **Found by** reading each size limit on the way of a removal of 5,000 devices.
- **How it showed.** With a database that refused writes, a device barred 2,049 keys and counted all as on its disk. After a restart it had its lease, and had forgotten one.
- **Cause.** The file is a ring of 2,048 slots. It reported every key as written, even one that a later key had overwritten before the database had it.
- **Fix.** A key gets a slot only if that overwrites no bar which the database still lacks. The others count as unsaved until the database has them. If it refuses them, the device restarts as a restored one does.
- **Not taken.** A larger file only moves the limit, and an order may name 110,000 keys.
- **Test.** `TestADeviceThatCouldKeepOnlySomeBarsRestartsWithNoTunnels`.
