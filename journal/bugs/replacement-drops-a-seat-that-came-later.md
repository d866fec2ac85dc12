# A replacement dropped a seat that the old device was about to get

- **Found by** a developer (a model), by reading.
- **How it showed.** `voucher add X` waited, and then `add --replace X`. Both landed in that order, and the new device was no voucher. The only CONFLICT spoke of the other order, and went once the promotion had landed.
- **Cause.** The proposer hands on a seat by what is saved, and nothing compared that with later changes.
- **Fix.** `lostSeat` gives a CONFLICT that names `voucher add`, before and after the promotion lands. The seat is not handed on unasked: the promotion may yet be rejected. `approve --all` still signs the replacement, since it grants less and not more.
- **Cost.** None.
- **Test.** `TestAReplacementSaysThatItHandsOnNoSeatThatCameLater` in `internal/core/signer`.
