package seal

import "qmesh/internal/base/wire"

// An Attendance is an admin's word to a restored voucher: "I have seen no newer log, and you hold every vote of mine".
// A new vote says the same, but there is not always an entry to vote for. It never leaves that voucher.
type Attendance struct {
	Admin wire.Key `cbor:"1,keyasint"`
	Sig   wire.Sig `cbor:"2,keyasint"`
}

const attendanceLabel = "attendance/1"

// Attend answers a voucher's challenge.
func Attend(scope wire.Scope, admin wire.Signer, challenge wire.Hash) (Attendance, error) {
	sig, err := admin.Sign(wire.Message(scope, attendanceLabel, challenge))
	return Attendance{Admin: admin.Public(), Sig: sig}, err
}

// Answers checks the signature, and not whether the signer is an admin.
func (a Attendance) Answers(scope wire.Scope, challenge wire.Hash) bool {
	return scope.Verify(wire.Claim{Key: a.Admin, Message: wire.Message(scope, attendanceLabel, challenge), Sig: a.Sig})
}
