package receipt

import (
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// ReadsFormat stands where a barred key would, in a receipt which says that its device reads
// the latest format of the log. A release that does not has never heard of it, and stays silent.
var ReadsFormat = wire.Key(wire.Digest("format/1", roster.LatestFormat))
