package membership

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

func TestEachRefusalIsNamedAndChangesNothing(t *testing.T) {
	l := labtest.Start(t, `{seed: 61, lease: 2m, sites: [{name: clinic, count: 4, devices: 3}], traffic: [{kind: probes}]}`)
	const device = "clinic1-1"
	org := rig.TwinOf(t, l, 61, 2*time.Minute)
	file := func(b chain.Bundle) []byte { b.Log = org.Scope.Log; return b.Encode() }
	entry := func(r chain.Record) []byte { return file(chain.Bundle{Records: []chain.Record{r}}) }
	org.Fill(2, 0)
	older := org.Checkpoint().Encode()
	org.Fill(2, 0)
	l.Run(device, "import", rig.TempFileOf(t, org.History().Encode()))
	l.Settle()

	next := chaintest.Child(org.Head, org.Remove("clinic4-2"))
	underSigned := org.Sealed(next)
	underSigned.Votes = underSigned.Votes[:4]
	forged := org.Sealed(next)
	forged.Votes[2].Sig[9] ^= 1
	twice := org.Sealed(next)
	twice.Votes[4] = twice.Votes[0]
	forgedSeal := org.Sealed(next)
	forgedSeal.Seal.Sigs[0][9] ^= 1
	spec := org.Spec
	spec.Lease = time.Hour // the same names and keys, and another genesis
	other := chaintest.New(spec)
	other.Fill(50, 2)
	relabelled := other.Checkpoint()
	whole := entry(org.Sealed(next))
	oversized := slices.Clone(whole)
	binary.BigEndian.PutUint32(oversized[4:], chain.MaxBundle+1)
	newer := slices.Clone(whole)
	newer[3]++

	state := func() []byte {
		service := l.Service(device)
		defer service.Close()
		data, err := service.Export(t.Context(), api.Signing)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	before := state()
	for _, c := range []struct {
		want wire.Refusal
		data []byte
	}{
		{wire.ErrUnderSigned, entry(underSigned)},
		{wire.ErrForged, entry(forged)},
		{wire.ErrForged, entry(forgedSeal)},
		{wire.ErrDuplicateSigner, entry(twice)},
		{wire.ErrReplayed, entry(org.Records[len(org.Records)-1])},
		{wire.ErrOlder, older},
		{wire.ErrForeign, other.Checkpoint().Encode()},
		{wire.ErrForeign, file(relabelled)},
		{wire.ErrTruncated, whole[:len(whole)-1]},
		{wire.ErrOversized, oversized},
		{wire.ErrNeedsUpgrade, newer},
		{wire.ErrMalformed, []byte("no export\n")},
	} {
		r := l.Try(device, "import", rig.TempFileOf(t, c.data))
		if r.Exit == 0 || !strings.Contains(r.Stderr, string(c.want)) || !bytes.Equal(state(), before) {
			t.Errorf("want %s and no change; got exit %d: %s", c.want, r.Exit, r.Stderr)
		}
	}
	l.Run(device, "import", rig.TempFileOf(t, whole))
	l.WaitStatus("the entry itself is good", 10*time.Second, func(s api.Status) bool { return s.Head == next.Hash }, "vouchers")
	l.Finish(check.OneChain)
}

func TestAFloodingMemberDelaysNoRemoval(t *testing.T) {
	l := labtest.Start(t, `{seed: 62, sites: [{name: clinic, count: 4, devices: 4}], traffic: [{kind: probes}]}`)
	l.Do(scenario.Step{Do: scenario.Flood, On: scenario.Selector{"clinic1-2"}, Rate: 5000})
	l.WaitStatus("the flood is limited", 30*time.Second, func(s api.Status) bool { return s.Counters.Refusals[string(wire.ErrRateLimited)] > 0 }, "clinic1-gateway")
	l.Fault(scenario.BadInput, "clinic1-gateway", "clinic2-1")
	l.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{"clinic1-3"}, Stolen: true})
	l.Settle()
	l.Finish(check.OneChain, check.Refusals, check.CutOff)
}

func TestAnEntryFromANewerReleaseIsNeverSkipped(t *testing.T) {
	l := labtest.Start(t, `{seed: 63, lease: 15s, sites: [{name: clinic, count: 4, devices: 3}]}`)
	const old = "clinic1-1"
	org := rig.TwinOf(t, l, 63, 15*time.Second)
	n := chaintest.Child(org.Head, org.Add(chaintest.Device{Name: "new", Networks: []string{"clinic1"}}))
	n.Header.Format = roster.MaxFormat + 1
	n.Hash = n.Header.Hash()
	sealed := chain.Bundle{Log: org.Scope.Log, Records: []chain.Record{org.Sealed(n)}}
	if r := l.Try(old, "import", rig.TempFileOf(t, sealed.Encode())); r.Exit == 0 || !strings.Contains(r.Stderr, string(wire.ErrNeedsUpgrade)) {
		t.Errorf("the entry gave %+v", r)
	}
	l.WaitStatus("it says so, and stops renewing", 30*time.Second, func(s api.Status) bool {
		return s.Position == 0 && rig.HasWarning(s, "newer qmesh") && s.Lease == api.LeaseLapsed
	}, old)
	order := chain.Bundle{Log: org.Scope.Log, Orders: []chain.Order{org.Order([]wire.Key{org.Key("clinic1-2")}, org.Admins[:5]...)}}
	l.Run("clinic3-1", "import", rig.TempFileOf(t, order.Encode()))
	l.WaitStatus("it obeys an order", 10*time.Second, func(s api.Status) bool { return slices.Contains(s.Barred, "clinic1-2") }, old)
	l.Finish(check.Stable)
}
