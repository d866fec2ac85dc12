# An old theft waited for the checkpoint of a large removal

- **Found by** an independent tester (a model) of [the fix for returning clinics](returning-clinic-was-slow-to-hear-of-a-large-removal.md).
- **How it showed.** While a clinic on 256 kbit/s was dark, 9,000 members were removed, then one stolen laptop, and then 40 changes were logged. The hubs restarted. The clinic barred the 9,000 in 3 s, and the stolen laptop after 56 s.
- **Cause.** Beyond the newest 32 entries, only large removals were sent as orders. The theft came in the checkpoint, among the 9,000 keys.
- **Fix.** A device that has missed over 1,024 keys in large removals is sent the small ones' orders too. Each link brings the newest 32, and the link whose turn it is brings the newest 256. The theft took 1.6 s.
- **Cost.** About a kilobyte for each such order. The hub decodes up to 8,192 entries once, when the first such device calls.
- **What was left.** A removal that was older than those, or that admins signed whom the device had not heard of, [still waited](removal-by-new-admins-waited-for-the-checkpoint.md).
- **Test.** `TestOldTheftsDoNotWaitForTheCheckpointOfALargeRemoval` in `internal/core/replica`.
