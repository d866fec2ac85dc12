# A download hung for good after a daemon's restart

**Found by** an independent tester (a model) of the running system.

**How it showed.** Under a rule that let laptops call a server, a download stopped at the restart of either daemon, and neither end was told.

**Cause.** A gate that had restarted waited for the opener to send, which a downloading client never does.

**Fix.** [The gate's notes](ports-decide-who-opened-a-connection.md) outlive it, so either end may send first. With no note the connection is reset.

**Cost.** As there.

**Test.** `TestAfterRestartsAConnectionIsJudgedByWhoOpenedIt`.
