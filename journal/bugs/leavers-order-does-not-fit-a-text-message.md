# A leaver's order did not fit a text message

- **Found by** an independent tester (a model) of the log.
- **How it showed.** One signature on three devices took 257 characters, and `order --key` refused its signer.
- **Cause.** A signature covers its whole list, and the command let only other admins sign for one device.
- **Fix.** A signer of a list may sign for one of its removed devices, and gets only that line.
- **Test.** `order_short.txtar`.
