# `reject` dismissed a report that its prompt never showed

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** An admin rejected a mistaken removal. A real theft of that device was reported while the prompt waited, and was dismissed everywhere as a false alarm.
- **Cause.** The reports were read only after the answer.
- **Fix.** They are read and shown before the prompt, and only those are dismissed.
- **Cost.** None.
- **Test.** `admin_false_alarm.txtar` in the commands' scripts.
