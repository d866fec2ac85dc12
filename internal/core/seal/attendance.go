package seal

import "qmesh/internal/base/wire"

// An Attendance is an admin's word to a restored voucher: "I have seen no newer log, and these are all my votes beyond yours from before you started".
// A new vote says the same, but there is not always an entry to vote for. It never leaves that voucher.
type Attendance struct {
	Admin wire.Key `cbor:"1,keyasint"`
	Sig   wire.Sig `cbor:"2,keyasint"`
	// Voted names the entries. A vote that was taken back is never sent again, but may have counted before.
	Voted []wire.Hash `cbor:"3,keyasint,omitempty"`
	// Recovered takes the word back: the admin has come, but its record may be as old as the voucher's disk. It needs no signature.
	Recovered bool `cbor:"4,keyasint,omitempty"`
}

func (a Attendance) message(scope wire.Scope, challenge wire.Hash) []byte {
	return wire.Message(scope, "attendance/1", append([]wire.Hash{challenge}, a.Voted...))
}

// Attend answers a voucher's challenge.
func Attend(scope wire.Scope, admin wire.Signer, challenge wire.Hash, voted ...wire.Hash) (a Attendance, err error) {
	a = Attendance{Admin: admin.Public(), Voted: voted}
	a.Sig, err = admin.Sign(a.message(scope, challenge))
	return a, err
}

// Answers checks the signature, and not whether the signer is an admin.
func (a Attendance) Answers(scope wire.Scope, challenge wire.Hash) bool {
	return scope.Verify(wire.Claim{Key: a.Admin, Message: a.message(scope, challenge), Sig: a.Sig})
}
