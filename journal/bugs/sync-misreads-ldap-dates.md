# The sync kept leavers whose end it did not read from LDAP

- **Found by** an independent tester (a model).
- **How it showed.** A lock written with seconds, a `pwdEndTime` without them, and FreeIPA's `krbPrincipalExpiration` each kept a leaver with no alert.
- **Cause.** One time was compared as text, a value that did not parse counted as none, and the third was never asked for.
- **Fix.** Times are parsed in every form of GeneralizedTime, and a value that cannot be read fails the run. The first version of this fix took Kerberos's "never", the start of 1970, for an end, as another tester found.
- **Test.** `TestDisabledAccountsAreKnown` and `TestAStateThatCannotBeReadIsNotActive`.
