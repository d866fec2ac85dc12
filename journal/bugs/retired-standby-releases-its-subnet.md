# Retiring a standby released its clinic's subnet

- **Found by** an independent tester (a model) of changes that wait together.
- **How it showed.** The gateway's removal landed first and promoted the standby. The retirement then released the subnet, whose traffic left in the clear.
- **Cause.** One field meant both retiring a standby and withdrawing a route.
- **Fix.** A retirement names the gateway. If the standby has been promoted, it undoes that: the routes go to the gateway's successor, or stay closed.
- **Cost.** Format 5. In an older log the tools refuse the change, which must be proposed afresh.
- **Test.** `TestAChangeDoesWhatItSaysBehindOthers` and `TestToolsRefuseExactlyWhatALogWouldMisapply` in `internal/core/roster`. Also `admin_gateways.txtar` in `internal/people/cli`.
