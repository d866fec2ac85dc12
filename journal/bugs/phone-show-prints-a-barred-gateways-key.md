# `phone show` printed a barred gateway's key

- **Found by** an independent tester (a model) of gateways.
- **How it showed.** While a removal was in force and not logged, the settings named the thief's key. Some settings also lacked a name server, unannounced.
- **Cause.** The command checked only the phone's own bar.
- **Fix.** It refuses until the log has moved the phone. It says when a phone gets no names, and how to give it some.
- **Cost.** A dark clinic cannot make new settings until the entry lands.
- **Test.** `admin_replace.txtar` in `internal/people/cli`.
