package daemon

import (
	"context"
	"testing"
)

func TestWhereTheFirstDigestStartsIsStoredAtOnce(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	gateway := m.up("clinic-1-gateway")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	gateway.sendDigests(stopped)
	m.await("the position is stored", func() bool {
		stored, _ := gateway.db.Get(digestKey)
		return stored != nil
	})
}
