# Adding a filter could crash the Windows daemon

- **Found by** the story under Wine, in one of six runs. No release had it.
- **How it showed.** `fatal error: bulkBarrierPreWrite: unaligned arguments`, as the daemon started.
- **Cause.** A library for WFP did not align its allocations, and the collector was marking while it wrote one.
- **Fix.** `winfw` calls WFP itself, with structures that Go allocates.
- **Cost.** About 200 lines of bindings.
- **Test.** `.ci/wine/tun/story`, which showed it only by chance.
