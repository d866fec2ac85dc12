# A grant at another clinic reset a phone's connection

- **Found by** a tester (a model) of clients and connectors, in [an earlier fix](phone-takes-its-gateways-plain-addresses.md).
- **How it showed.** A phone called its gateway's scanner by the unique address. A rule that let it into another clinic with the same numbers reset that connection, and so did the rule's withdrawal.
- **Cause.** The gate files such a flow under the unique address only while the plain one means something else to the phone.
- **Fix.** When a layout changes, the gate files those flows again.
- **Cost.** One pass over the flows at each entry, on a gateway with such phones.
- **Test.** `TestAPhonesConnectionByAUniqueAddressOutlastsAnotherClinicsRule` in `core/policy`.
