package chain

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// CertificateFormat is the first format of the log in which a signature against a key names its
// authority, and a device is removed by a RemovalCertificate.
const CertificateFormat = 4

// The log's messages carry these objects of package removal.
type (
	// Order is [removal.Order].
	Order = removal.Order
	// Signature is [removal.Signature].
	Signature = removal.Signature
	// Statement is [removal.Statement].
	Statement = removal.Statement
	// Reason is [removal.Reason].
	Reason = removal.Reason
	// Heard is [removal.Heard].
	Heard = removal.Heard
	// Serial is [removal.Serial].
	Serial = removal.Serial
	// RemovalCertificate is [removal.Certificate].
	RemovalCertificate = removal.Certificate
)

// RemovalID is [removal.ID].
func RemovalID(keys []wire.Key) wire.Hash { return removal.ID(keys) }

// SignOrder is [removal.SignOrder].
func SignOrder(scope wire.Scope, admin wire.Signer, keys []wire.Key, heard ...Serial) (Order, error) {
	return removal.SignOrder(scope, admin, keys, heard...)
}

// Concurring is [removal.Concurring].
func Concurring(sigs []Signature) []Signature { return removal.Concurring(sigs) }

// SignaturesIn is [removal.SignaturesIn].
func SignaturesIn(orders []Order) []Signature { return removal.SignaturesIn(orders) }
