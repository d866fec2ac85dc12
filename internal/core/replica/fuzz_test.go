package replica_test

import (
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
)

// A fuzzTarget is a device at genesis, and everything that was ever sent about its log.
type fuzzTarget struct {
	org             *chaintest.Org
	disk            store.Batch
	messages, files [][]byte
}

func newFuzzTarget(f *testing.F) *fuzzTarget {
	m := newMesh(f, 4, 3)
	o := m.org
	// Forged signatures must fail, and anyone can make cheap ones.
	spec := o.Spec
	spec.Cheap = false
	o = chaintest.New(spec)
	m.org = o
	z := &fuzzTarget{org: o, disk: o.Disk(o.Key(gateway(1)), o.History())}
	seen := map[replica.Kind]int{}
	m.tamper = func(_, _ *device, body []byte) []byte {
		if seen[kindOf(body)]++; seen[kindOf(body)] <= 12 {
			z.messages = append(z.messages, body)
		}
		return body
	}
	away, g, d := m.start(laptop(1, 2)), m.start(gateway(2)), m.start(laptop(1, 1))
	m.link(g, d)
	m.removeByVotes(laptop(4, 1), d, g)
	m.link(away, m.start(gateway(3)))
	z.files = append(z.files, records(o.Records[1]).Encode(), m.order(laptop(4, 1)).Encode())
	o.Fill(40, 2)
	g.take(o.History())
	m.run(2*replica.DigestEvery, nil)
	for _, what := range []replica.What{replica.Everything, replica.Signing, replica.History} {
		file, err := g.Export(g.time(), what)
		if err != nil {
			f.Fatal(err)
		}
		z.files = append(z.files, file)
	}
	return z
}

// run gives input to a fresh device, which must then hold only what the admins signed, and restart.
func (z *fuzzTarget) run(t *testing.T, input func(d *device) error) {
	m := &mesh{TB: t, org: z.org, now: time.Hour}
	d := m.startOn(gateway(1), z.disk)
	if err := input(d); err != nil && wire.Reason(err) == "" {
		t.Errorf("a refusal with no name: %v", err)
	}
	d.drain()
	m.run(3*time.Second, nil)
	d.crash()
	d.boot()
	d.checkPromises()
	if v := d.view; v.Position >= uint64(len(z.org.Records)) || v.Head != z.org.Records[v.Position].Entry.Header.Hash() || v.Frozen {
		t.Errorf("it is at %v, frozen: %v", chain.Ref{Position: v.Position, Hash: v.Head}, v.Frozen)
	}
	for key := range d.view.Barred {
		if key != z.org.Key(laptop(4, 1)) {
			t.Errorf("it barred %s", key.Short())
		}
	}
}

func FuzzReceive(f *testing.F) {
	z := newFuzzTarget(f)
	for i, body := range z.messages {
		f.Add(body, i%5 == 4)
	}
	f.Fuzz(func(t *testing.T, body []byte, stranger bool) {
		from := z.org.Key(gateway(2))
		if stranger {
			from = z.org.Key("stranger")
		}
		z.run(t, func(d *device) error {
			d.LinkUp(d.time(), from)
			// A digest makes the device ask, so that it hears a stranger's answer.
			_ = d.hear(from, replica.Frame(replica.KindDigest, make([]byte, 12)))
			return d.hear(from, body)
		})
	})
}

func FuzzImport(f *testing.F) {
	z := newFuzzTarget(f)
	for _, file := range z.files {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		z.run(t, func(d *device) error {
			_, err := d.Import(d.time(), file)
			return err
		})
	})
}
