# A port that was used again destroyed an acknowledged upload

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A client with a fixed port saw its upload acknowledged and closed, and called again. The busy service behind `--expose` got half of it and a reset.

**Cause.** A SYN for the ports of a connection in TIME_WAIT aborted that, with whatever the daemon had not yet read from it.

**Fix.** It is aborted only once the daemon has closed it.

**Cost.** The new connection can wait until the service has taken the old one's data.

**Test.** `TestAReusedPortLeavesAFinishedUploadToBeRead`.
