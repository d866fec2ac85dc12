package cli

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
)

// mustAnswer returns how many of a set of sealers it takes to seal. A restored one may wait for more than a quorum.
func mustAnswer(a *roster.Authority, restored []wire.Key) int {
	return min(len(a.Sealers()), 1+seal.Witnesses(len(a.Sealers()), a.Q(), slices.ContainsFunc(restored, a.IsSealer)))
}
