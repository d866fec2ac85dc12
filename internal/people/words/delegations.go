package words

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// Stopped says why the agents no longer serve a delegate that the log still has, or returns "".
func Stopped(s signer.Situation, delegate wire.Key) string {
	for _, item := range s.Waiting {
		if slices.Contains(item.Change().Revoke, delegate) {
			return "stopped while change " + item.ID + " waits to revoke it"
		}
	}
	return ""
}
