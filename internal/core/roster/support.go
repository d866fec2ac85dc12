package roster

import (
	"fmt"
	"slices"
)

// SupportTag lets a device ask another to try a connection, from SupportFormat on. No delegation can then give it.
// In earlier formats it is a tag like any other.
const (
	SupportTag    = "qmesh-support"
	SupportFormat = 6
)

// ErrSupportTag refuses a delegation, or a delegate's change, that names SupportTag.
var ErrSupportTag = fmt.Errorf("%w: only a quorum of admins can give the tag %s, or change a device that has it", ErrInvalid, SupportTag)

// Supports reports whether some tags hold SupportTag, in a log where that has its meaning.
func (r *Roster) Supports(tags []string) bool {
	return r.Format() >= SupportFormat && slices.Contains(tags, SupportTag)
}
