package desk

import (
	"bytes"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// follow returns the ledger of a snapshot, on the device's word. Reading a long queue takes longer than a theft may wait,
// so it adds the snapshot to the last ledger, which may be nil, if that leaves just what the snapshot says is waiting.
func follow(last *chain.Ledger, snapshot chain.Bundle) (*chain.Ledger, error) {
	if last != nil && last.Scope().Log == snapshot.Log && snapshot.Checkpoint != nil && snapshot.Checkpoint.Head != nil {
		next, news := last.Clone(), snapshot
		news.Checkpoint, news.Past = nil, nil
		_, _ = next.Add(news) // the comparison shows whatever was refused
		sameHead := next.Head().Hash == snapshot.Checkpoint.Head.Entry.Header.Hash()
		if sameHead && bytes.Equal(waiting(next.Snapshot()), waiting(snapshot)) {
			return next, nil
		}
	}
	return chain.Load(snapshot, func([]wire.Claim) bool { return true })
}

func waiting(snapshot chain.Bundle) []byte {
	snapshot.Checkpoint, snapshot.Past = nil, nil
	return snapshot.Encode()
}
