package desk

import (
	"encoding/json"
	"net/http"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
)

// A keptLog is the accepted log as a browser keeps it. A key signs nothing on an older log than it has
// seen, and a restore of every device takes the desk's own files back too.
type keptLog struct {
	Position uint64 `json:"position"`
	Export   []byte `json:"export"`
}

func (d *Desk) lendLog(w http.ResponseWriter, r *http.Request, _ wire.Key) error {
	l, err := d.ledger(r.Context())
	if err != nil {
		return err
	}
	export, err := d.cfg.Device.Export(r.Context(), api.Accepted)
	return answer(w, keptLog{l.Head().Header.Position, export}, err)
}

// takeLog hands the daemon what a browser has kept, which the daemon verifies.
func (d *Desk) takeLog(w http.ResponseWriter, r *http.Request, _ wire.Key) error {
	var kept keptLog
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSigned)).Decode(&kept); err != nil {
		return err
	}
	_, err := d.cfg.Device.Import(r.Context(), kept.Export)
	return unlessLate(err)
}
