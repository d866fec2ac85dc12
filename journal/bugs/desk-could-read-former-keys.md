# The desk's service could read replaced gateways' keys

**Found by** an independent tester (a model) of the outside services, by reading.

**How it showed.** The unit hid `identity`, and not `former-keys`. The package also named no `ca-certificates`, which ACME and https webhooks need.

**Cause.** Both were left out.

**Fix.** The unit hides the file, and the package recommends the certificates.

**Cost.** None.

**Test.** None: no test runs systemd.
