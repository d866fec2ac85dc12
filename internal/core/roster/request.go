package roster

import (
	"fmt"

	"qmesh/internal/base/wire"
)

// A Request asks the admins to add a device. It proves that the device holds its key.
type Request struct {
	_      struct{} `cbor:",toarray"`
	Log    wire.Hash
	Key    wire.Key
	Tunnel wire.TunnelKey
	Name   string
	Sig    wire.Sig
}

const requestPrefix = "qmesh-request1"

// NewRequest signs a request with the device's key.
func NewRequest(scope wire.Scope, device wire.Signer, tunnel wire.TunnelKey, name string) (Request, error) {
	if err := CheckName(name); err != nil {
		return Request{}, err
	}
	r := Request{Log: scope.Log, Key: device.Public(), Tunnel: tunnel, Name: name}
	var err error
	r.Sig, err = device.Sign(r.message(scope))
	return r, err
}

func (r Request) message(scope wire.Scope) []byte {
	r.Sig = wire.Sig{}
	return wire.Message(scope, "request/1", r)
}

// String returns the one line that `qmesh join` prints.
func (r Request) String() string { return wire.Token(requestPrefix, r) }

// ParseRequest reads and verifies such a line.
func ParseRequest(scope wire.Scope, text string) (Request, error) {
	r, err := wire.ParseToken[Request](requestPrefix, text)
	switch {
	case err != nil:
		return Request{}, err
	case r.Log != scope.Log:
		return Request{}, fmt.Errorf("%w: the request is for log %s, not %s", wire.ErrForeign, r.Log.Short(), scope.Log.Short())
	case r.Key.Check() != nil || !scope.Verify(wire.Claim{Key: r.Key, Message: r.message(scope), Sig: r.Sig}):
		return Request{}, fmt.Errorf("%w: the request's signature is wrong", wire.ErrForged)
	}
	return r, CheckName(r.Name)
}

// Member returns what to put in a Change so as to add the device.
func (r Request) Member(networks ...string) Member {
	return Member{Key: r.Key, Tunnel: r.Tunnel, Name: r.Name, Networks: networks}
}
