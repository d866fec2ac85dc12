# A proof at a former clinic took another's records

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** A laptop had left two clinics with the same numbers. On a visit to one, records for the other's scanner reached the wrong machine.
- **Cause.** Only present claims could shadow one another, so each former clinic could prove its LAN.
- **Fix.** A former claim is shadowed by any claim of another clinic that overlaps it.
- **Cost.** At either clinic the owner must release the numbers to use the LAN.
- **Test.** `TestNeitherOfTwoFormerClinicsWithTheSameNumbersCanProveItsLAN` in `internal/core/policy`.
