package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// DecodeStored decodes a record from the disk, whose field 1 is its version. It
// reads that first, so that a later version's new fields are not taken for damage.
func DecodeStored[T any](what string, data []byte, version int) (v T, err error) {
	err = decodeStored(what, data, version, &v)
	return v, err
}

func decodeStored(what string, data []byte, version int, v any) error {
	var head struct {
		Version int `cbor:"1,keyasint"`
	}
	err := cbor.Unmarshal(data, &head)
	if err == nil && head.Version != version {
		return fmt.Errorf("%w: the record of %s has version %d, and this build reads %d", ErrNeedsUpgrade, what, head.Version, version)
	}
	if err = decode(data, v); err != nil {
		return fmt.Errorf("%w: the record of %s: %w", ErrDamaged, what, err)
	}
	return nil
}
