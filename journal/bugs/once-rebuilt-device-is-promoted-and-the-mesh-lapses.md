# A device that was once rebuilt was promoted, and the mesh lapsed

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** A device that had been rebuilt, and had long since renewed, became one of three vouchers while another was off. Nothing was sealed, and every lease ended.

**Cause.** [An earlier fix](restored-gateway-and-one-that-was-off-renew-a-removed-laptop.md), never released, took the device for restored until its daemon restarted.

**Fix.** A lease ends that, unless the device is a sealer that is still recovering.

**Cost.** None.

**Test.** `TestARestoredDeviceThatHasRenewedIsAVoucherLikeAnyOther`.
