package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// DecodeStored decodes a record from the disk, whose field 1 is its version. It
// reads that first, so that a later version's new fields are not taken for damage.
func DecodeStored[T any](what string, data []byte, version int) (T, error) {
	var head struct {
		Version int `cbor:"1,keyasint"`
	}
	var v T
	err := cbor.Unmarshal(data, &head)
	if err == nil && head.Version != version {
		return v, fmt.Errorf("%w: the record of %s has version %d, and this build reads %d", ErrNeedsUpgrade, what, head.Version, version)
	}
	if v, err = Decode[T](data); err != nil {
		return v, fmt.Errorf("%w: the record of %s: %w", ErrDamaged, what, err)
	}
	return v, nil
}
