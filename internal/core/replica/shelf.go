package replica

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/receipt"
)

const receiptPrefix = "receipt/"

// receiptShelf is a receipt.Shelf. No sync waits for it, since a device that is up signs again on demand.
type receiptShelf struct{ r *Replica }

func receiptKey(barred, device wire.Key) string {
	return receiptPrefix + string(barred[:]) + string(device[:])
}

func (s receiptShelf) Put(f receipt.Filed) {
	s.r.next.Writes.Put(receiptKey(f.Barred, f.Receipt.Key), wire.Encode(f))
}

func (s receiptShelf) Delete(barred, device wire.Key) { s.r.del(receiptKey(barred, device)) }

// all leaves out what it cannot read, which only makes a device count as missing.
func (s receiptShelf) all() (filed []receipt.Filed) {
	for pair, err := range s.r.Scan(receiptPrefix) {
		if f, unread := wire.Decode[receipt.Filed](pair.Value); err == nil && unread == nil {
			filed = append(filed, f)
		}
	}
	return filed
}
