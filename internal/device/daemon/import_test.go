package daemon

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/api"
)

// longHistory has a membership and a past that each take several pieces.
func longHistory(t *testing.T) *testMesh {
	m := clinics(t)
	for batch := range 4 {
		var devices []chaintest.Device
		for i := range 5000 {
			devices = append(devices, chaintest.Device{Name: fmt.Sprint("enrolled-", batch, "-", i), Networks: []string{fmt.Sprint("network-", i/70)}})
		}
		m.org.Append(m.org.Add(devices...))
		m.org.Fill(150, 0)
	}
	return m
}

func TestALargeFileIsTakenInPieces(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d := m.up("clinic-1-gateway")
	m.org = longHistory(t).org
	b, stolen := m.org.History(), m.org.Key("clinic-1-device-1")
	b.Orders = m.order(stolen).Removals[0]
	file, pieces := b.Encode(), 0
	m.must(chain.ReadPieces(bytes.NewReader(file), func(chain.Bundle, bool) error { pieces++; return nil }))
	if pieces < 6 {
		t.Fatalf("%d bytes make only %d pieces", len(file), pieces)
	}
	client, err := api.Dial(d.cfg.Dir)
	m.must(err)

	if _, err := client.Import(t.Context(), file[:len(file)-1000]); !errors.Is(err, wire.ErrTruncated) {
		t.Errorf("a file that is cut short gave %v", err)
	}
	if v := d.View(); v.Head != m.org.Head.Hash || !v.IsBarred(stolen) {
		t.Errorf("what came before the cut was not taken: it is at %d", v.Position)
	}
	if _, err := client.Import(t.Context(), append(file[:len(file):len(file)], 0)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a file with a byte too many gave %v", err)
	}
	if _, err := client.Import(t.Context(), file); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Import(t.Context(), file); !errors.Is(err, wire.ErrReplayed) {
		t.Errorf("a repeat gave %v", err)
	}
	exported, err := client.Export(t.Context(), api.History)
	m.must(err)
	if whole, err := chain.DecodeBundle(exported); err != nil || len(whole.Past) != len(b.Past) {
		t.Errorf("it exports %d of %d old entries: %v", len(whole.Past), len(b.Past), err)
	}
}

// A cycle repeats some bytes without end.
type cycle struct {
	data []byte
	read int
}

func (c *cycle) Read(p []byte) (int, error) {
	n := copy(p, c.data[c.read%len(c.data):])
	c.read += n
	return n, nil
}

func TestJunkIsRefusedLongBeforeItsEnd(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	m.org.Fill(3, 0)
	d := m.up("clinic-1-gateway")
	client, err := api.Dial(d.cfg.Dir)
	m.must(err)
	random := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(random)
	forged := m.org.Vote(chaintest.Child(m.org.Head, m.org.Remove("clinic-1-device-1")).Entry, m.org.Admins[0])
	forged.Votes[0].Sig[3] ^= 1
	list := func(key byte) []byte { return append([]byte{0xa1, key}, wire.ArrayHead(wire.MaxElements)...) }
	for name, junk := range map[string]struct{ start, repeated []byte }{
		"zeros":          {nil, make([]byte, 1<<16)},
		"random":         {nil, random},
		"one long value": {[]byte{0xa1, 11, 0x5a, 0x3e, 0, 0, 0}, random},
		"empty records":  {list(3), bytes.Repeat([]byte{0xa0}, 1<<16)},
		"forged records": {list(3), wire.Encode(forged)},
		"a false past":   {list(9), wire.Encode(m.org.Records[1])},
	} {
		start := append(binary.BigEndian.AppendUint32([]byte("QMB\x01"), 1000<<20), junk.start...)
		tooFar := iotest.ErrReader(errors.New("it read on"))
		_, err := client.ImportFrom(t.Context(), io.MultiReader(bytes.NewReader(start), io.LimitReader(&cycle{data: junk.repeated}, 2*wire.MaxStreamed), tooFar))
		if !chain.Grave(err) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestAStalledImportHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d := m.up("clinic-1-gateway")
	client, err := api.Dial(d.cfg.Dir)
	m.must(err)
	file, feed := io.Pipe()
	defer feed.Close()
	go client.ImportFrom(t.Context(), file) //nolint:errcheck // it ends when the pipe does
	_, err = feed.Write(binary.BigEndian.AppendUint32([]byte("QMB\x01"), 1000<<20))
	m.must(err)
	if out, err := client.Import(t.Context(), m.order(m.org.Key("clinic-1-device-1")).Encode()); err != nil || len(out.Barred) != 1 {
		t.Errorf("an order gave %+v, %v", out, err)
	}
}

// An export hides its withdrawals among the locks, which follow its votes.
func TestALargeFilesWithdrawalsAreHeardBeforeItsVotes(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d := m.up("clinic-1-gateway")
	m.org = longHistory(t).org
	o, found := m.org, m.org.Key("clinic-1-device-1")
	entry := chaintest.Child(o.Head, o.Remove("clinic-1-device-1"))
	quorum := o.Quorum(entry)
	source := o.Ledger()
	_, err := source.Add(chain.Bundle{
		Withdrawals: []chain.Withdrawal{o.Withdrawal(quorum[0], chain.Withdrawal{Serial: 1, Keys: []wire.Key{found}, Through: entry.Header.Slot})},
		Records:     []chain.Record{o.Vote(entry.Entry, quorum[1:]...)},
	})
	m.must(err)
	_, err = d.Import(t.Context(), o.Checkpoint().Encode())
	m.must(err)
	_, err = d.Import(t.Context(), chain.Bundle{Records: []chain.Record{o.Vote(entry.Entry, quorum[0])}}.Encode())
	m.must(err)

	file := source.Export(true).Encode()
	m.must(chain.ReadPieces(bytes.NewReader(file), func(_ chain.Bundle, whole bool) error {
		if whole {
			t.Fatalf("%d bytes are read in one piece", len(file))
		}
		return nil
	}))
	if _, err := d.Import(t.Context(), file); err != nil || d.View().IsBarred(found) {
		t.Fatalf("barred on a signature that the file withdraws: %t, %v", d.View().IsBarred(found), err)
	}
	l, err := LoadLedger(t.Context(), d)
	m.must(err)
	if n := l.Node(entry.Hash); n == nil || len(n.Backers()) != len(quorum)-1 {
		t.Error("the file's votes were not taken")
	}
}
