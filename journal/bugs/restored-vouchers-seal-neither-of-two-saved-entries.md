# Restored vouchers sealed neither of two saved entries

- **Found by** the simulator, whose test of restores excused it.
- **How it showed.** Of 200 storms, 19 landed no further change.
- **Cause.** A race had left two saved entries for one position. The vouchers might have sealed either, and a reseat passes over no saved entry.
- **Fix.** Once the admins can say no more, the voucher asks every device. If none has accepted a rival, it seals as usual. A restored voucher's answer now names its head. A device that a rival adds cannot be asked, so it must be removed first. `TestRestores` checks recovery.
- **Cost.** Every device must be on or removed.
- **Why no less will do.** Whichever rival a device that is off has accepted, the restored disks and the admins' records are the same. So to seal either forks one history. To grant leases and seal neither would put back in force whatever the accepted one had taken away.
- **Test.** `TestSavedRivalsAreSealedOnceNoDeviceHasAcceptedOne` in `replica`, and `TestRestores` in `sim`.
