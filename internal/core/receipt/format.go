package receipt

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// ReadsFormat returns what stands where a barred key would, in a receipt which says that its device
// reads a format of the log. A release that does not has never heard of it, and stays silent.
func ReadsFormat(format uint64) wire.Key { return wire.Key(wire.Digest("format/1", format)) }

// KnownFormat reports whether key is the ReadsFormat of a format that a log can switch to in this release.
func KnownFormat(key wire.Key) bool { return knownFormats[key] }

var knownFormats = func() map[wire.Key]bool {
	known := map[wire.Key]bool{}
	for format := uint64(2); format <= roster.LatestFormat; format++ {
		known[ReadsFormat(format)] = true
	}
	return known
}()
