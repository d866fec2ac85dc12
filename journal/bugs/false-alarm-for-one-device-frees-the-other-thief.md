# A false alarm for one device freed the other thief

- **Found by** an independent tester (a model) of removals.
- **How it showed.** One command suspended two laptops. One turned up, and its rejection was texted to a dark clinic, which released both.
- **Cause.** A withdrawal takes back a whole signature. The new one for the other laptop did not travel with it.
- **Fix.** From format 4 on, the tool signs each device that it may suspend by itself too, from the start. `pending` still shows one change.
- **Cost.** Up to `--most` more orders for each admin and list, and a certificate for each of those devices.
- **Test.** `TestAFalseAlarmThatArrivesAloneFreesNoOtherDevice`.
- **Not chosen.** Sending the new signature with the withdrawal would need every text, link and earlier release to keep the two together.
