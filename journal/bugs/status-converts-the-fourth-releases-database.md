# `status` converted the fourth release's database

**Found by** an independent tester (a model) of storage.

**How it showed.** The new `qmesh status` ran beside a stopped daemon of the fourth release, which then could not start.

**Cause.** Every opening rewrites the lease's record, and every commit converted the file.

**Fix.** A command leaves such a file alone unless it imports something, or exports a request for a lease.

**Cost.** None.

**Since withdrawn.** The program no longer runs beside the fourth release, so cab4d87d deleted this fix and its test. Any command converts the file again, and the changelog says so.
