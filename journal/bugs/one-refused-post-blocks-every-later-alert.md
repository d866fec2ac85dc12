# One refused post blocked every later alert

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** An SMS gateway answered 400 to one long text. No later suspension or release was posted, even after a restart.
- **Cause.** Events go in order, and the same words were tried for ever.
- **Fix.** After a `4xx`, every second try has only the event's kind and subject as its text. Skipping the post would have lost it, or put a device's last word out of order.
- **Cost.** Such a message lacks its details and its link. A server that refuses one JSON body for good still holds up the rest, with a warning in `status`.
- **Test.** `TestATextThatAGatewayRefusesHoldsUpNoOther` in `internal/device/notify`.
