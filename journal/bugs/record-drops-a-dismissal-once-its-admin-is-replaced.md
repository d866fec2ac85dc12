# A record dropped a dismissal once its admin was replaced

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** After the admin got a new key, the record showed the false alarm as a report that stood, and refused to update the earlier file.
- **Cause.** It named only present admins.
- **Fix.** It looks among the earlier ones too.
- **Cost.** Such a record has version 4, which earlier releases cannot verify.
- **Test.** `TestARecordKeepsADismissalAfterItsAdminRetires` in `internal/device/incident`.
