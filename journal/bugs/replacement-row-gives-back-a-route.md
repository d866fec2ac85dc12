# A replacement's row gave back a withdrawn route

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** An inventory row listed its predecessor's routes, and undid a waiting `route remove`.
- **Cause.** The log took the listed routes for the successor's own.
- **Fix.** The tool leaves out whatever the old device has, so that the successor inherits it.
- **Cost.** None.
- **Test.** `admin_gateways.txtar` in `internal/people/cli`.
