package adminkey

import "qmesh/internal/base/wire"

// Logs returns the logs in which the key has a record.
func (k *Key) Logs() ([]wire.Hash, error) {
	f, err := k.readRecords()
	logs := make([]wire.Hash, len(f.Logs))
	for i := range logs {
		logs[i] = f.Logs[i].Log
	}
	return logs, err
}
