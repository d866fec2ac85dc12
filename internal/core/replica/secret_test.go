package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
)

// removal removes a device, with a secret for the vouchers given or else all that remain.
func (m *mesh) removal(name string, openers ...wire.Key) roster.Change {
	m.Helper()
	c := m.org.Remove(name)
	if openers == nil {
		openers = slices.DeleteFunc(slices.Clone(m.org.Head.Roster.Authority().Vouchers), func(k wire.Key) bool { return k == c.Remove[0] })
	}
	e, err := secret.Wrap(m.org.Scope, secretFor(name), openers)
	if err != nil {
		m.Fatal(err)
	}
	c.Secret = &e
	return c
}

func secretFor(removed string) secret.Secret { return secret.Secret(wire.Digest("test/1", removed)) }

func usesSecretFor(removed string) func(*device) bool {
	return func(d *device) bool { return len(d.view.Secrets) > 0 && d.view.Secrets[0].Key == secretFor(removed) }
}

func TestEveryMemberButTheRemovedOneGetsTheSecret(t *testing.T) {
	m := newMesh(t, 7, 4)
	_, laptops := m.clinics(7, 4)
	stolen := laptops[0]
	s := secretFor(stolen.name)
	m.tamper = func(from, to *device, body []byte) []byte {
		if to == stolen && bytes.Contains(body, s[:]) {
			t.Errorf("%s gave the removed device the secret", from.name)
		}
		return body
	}
	laptops[5].propose(m.removal(stolen.name))
	others := slices.DeleteFunc(slices.Clone(m.devices), func(d *device) bool { return d == stolen })
	m.await("the secret spreads", 100*hop, func() bool {
		for _, d := range others {
			_ = d.hear(stolen.key, replica.VoucherMessage{Secret: &secret.Message{Want: 1}}.Frame()) // refusals are counted
		}
		return every(usesSecretFor(stolen.name), others...)()
	})
	m.run(time.Second, nil)
	laptops[1].crash()
	if laptops[1].boot(); !usesSecretFor(stolen.name)(laptops[1]) {
		t.Error("the secret did not survive a restart")
	}
}

func TestADeviceThatMissedABurstFetchesTheNewestSecret(t *testing.T) {
	m := newMesh(t, 4, 8)
	gateways, laptops := m.clinics(4, 8)
	away, last := laptops[0], laptops[20]
	away.crash()
	for _, d := range laptops[7:21] {
		gateways[0].propose(m.removal(d.name))
	}
	m.await("the secret spreads", time.Second, every(usesSecretFor(last.name), laptops[1:7]...))
	away.boot()
	m.corrupt(gateways[0])
	m.link(away, gateways[0])
	m.await("it gets past its gateway's false secret", 10*time.Second, every(usesSecretFor(last.name), away))
}

func TestThePreviousSecretStaysIfNobodyCanOpenTheNewOne(t *testing.T) {
	m := newMesh(t, 4, 3)
	gateways, laptops := m.clinics(4, 3)
	gateways[3].crash()
	gateways[0].propose(m.removal(laptops[2].name))
	gateways[0].propose(m.removal(laptops[3].name, gateways[3].key))
	m.run(time.Minute, nil)
	if d := laptops[0]; !d.atHead() || !usesSecretFor(laptops[2].name)(d) || !d.warns("qmesh rotate") {
		t.Errorf("it has %d secrets and warns %q", len(d.view.Secrets), d.VoucherWarnings(d.time()))
	}
}

// Two removals raced, so the later one's secret went to the voucher that the earlier one removed.
func TestASecretSentToARemovedVoucherIsReported(t *testing.T) {
	m := newMesh(t, 5, 2)
	gateways, laptops := m.clinics(5, 2)
	late := m.removal(laptops[1].name)
	gateways[0].propose(m.removal(gateways[4].name))
	gateways[0].propose(late)
	m.await("status asks for a rotation", time.Second, func() bool { return laptops[0].warns("encrypted to a voucher that has been removed") })
}
