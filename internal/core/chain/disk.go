package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A ledger's keys on disk all start with "c".
const (
	stateKey    = "ch"
	lockKey     = "ck"
	keepsAllKey = "cv"
	aheadKey    = "cg"
	nodePrefix  = "cn"
	orderPrefix = "co"
	barPrefix   = "cb"
	proofPrefix = "ce"
	wordPrefix  = "cw"
	tallyPrefix = "ct"
	partPrefix  = "cp"

	certificatePrefix = "cx"

	// The head's record has treeVersion once the roster has no Manifest, so that an earlier release asks for an upgrade.
	diskVersion, treeVersion = 1, 2
)

func numbered(prefix string, n uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), n))
}

func recordKey(position uint64) string { return numbered("cr", position) }
func stepKey(position uint64) string   { return numbered("ca", position) }
func tileKey(tile uint64) string       { return numbered("cl", tile) }
func partKey(part int) string          { return numbered(partPrefix, uint64(part)) }
func indexKey(id wire.Hash) string     { return "ci" + string(id[:]) }
func nodeKey(hash wire.Hash) string    { return nodePrefix + string(hash[:]) }
func orderKey(id wire.Hash) string     { return orderPrefix + string(id[:]) }
func wordKey(id wire.Hash) string      { return wordPrefix + string(id[:]) }
func tallyKey(id wire.Hash) string     { return tallyPrefix + string(id[:]) }
func barKey(key wire.Key) string       { return barPrefix + string(key[:]) }
func proofKey(admin wire.Key) string   { return proofPrefix + string(admin[:]) }

func certificateKey(id wire.Hash) string { return certificatePrefix + string(id[:]) }

func subtreeKey(level int, start uint64) string {
	return numbered("cm", uint64(tlog.StoredHashIndex(level, int64(start>>level))))
}

// disk lays the writes that have not been collected over the store.
type disk struct {
	store   store.Reader
	pending store.Batch
	steps   stepBook
	// moves holds the latest changes of the head's roster, oldest first.
	moves []move
	// keepsAll means that this device is or has been a voucher. It keeps the whole log for good,
	// because it cannot know when the vouchers after it have fetched the log, or that they ever will.
	keepsAll bool
	// err is the first failure to read. From then on Add reports it.
	err error
}

func (d *disk) put(key string, value []byte) { d.pending.Put(key, value) }
func (d *disk) delete(key string)            { d.pending.Delete(key) }

func (d *disk) fail(err error) {
	switch {
	case err == nil || d.err != nil:
	case wire.Reason(err) == wire.ErrNeedsUpgrade, errors.Is(err, store.ErrUnreadable):
		d.err = err
	default:
		d.err = fmt.Errorf("%w: the stored log: %w", wire.ErrDamaged, err)
	}
}

func (d *disk) get(key string) []byte {
	if value, ok := d.pending[key]; ok || d.store == nil {
		return value
	}
	value, err := d.store.Get(key)
	d.fail(err)
	return value
}

func read[T any](d *disk, key string) (v T, ok bool) {
	data := d.get(key)
	if data == nil {
		return v, false
	}
	v, err := wire.Decode[T](data)
	d.fail(err)
	return v, err == nil
}

// scan reads the store alone, so it is for Open only.
func (d *disk) scan(prefix string) (values [][]byte) {
	for pair, err := range d.store.Scan(prefix) {
		d.fail(err)
		values = append(values, pair.Value)
	}
	return values
}

func readAll[T any](d *disk, prefix string) (all []T) {
	for _, data := range d.scan(prefix) {
		v, err := wire.Decode[T](data)
		if d.fail(err); err == nil {
			all = append(all, v)
		}
	}
	return all
}

// Writes hands over what has changed since the last call. It must be readable
// through Config.Disk before the ledger is used again.
func (l *Ledger) Writes() store.Batch {
	batch := l.disk.pending
	l.disk.pending = nil
	return batch
}

// Err returns the first failure to read the disk.
func (l *Ledger) Err() error { return l.disk.err }

// state is the stored summary of the accepted log.
type state struct {
	Version  int              `cbor:"1,keyasint"`
	Head     Ref              `cbor:"2,keyasint"`
	Seal     *Certificate     `cbor:"3,keyasint,omitzero"`
	History  frontier         `cbor:"4,keyasint"`
	Manifest *roster.Manifest `cbor:"5,keyasint,omitzero"`
	// The entries held are those below Whole and those from Floor up. A voucher may hold some between.
	Whole uint64 `cbor:"6,keyasint"`
	Floor uint64 `cbor:"7,keyasint"`
	// The hashes held are those below HashesBelow and those from HashesFrom up.
	// Summary is the frontier of the entries below HashesFrom.
	HashesBelow uint64   `cbor:"8,keyasint"`
	HashesFrom  uint64   `cbor:"9,keyasint"`
	Summary     frontier `cbor:"10,keyasint"`
	// Admins is the entry that installed the current admins.
	Admins Ref `cbor:"11,keyasint"`
}

func (l *Ledger) storeState() {
	s, head := &l.state, l.head
	s.Version, s.Head, s.History, s.Manifest, s.Admins = diskVersion, head.Ref(), head.history, head.Roster.Manifest(), head.admins
	if s.Manifest == nil {
		s.Version = treeVersion
	}
	l.disk.put(stateKey, wire.Encode(s))
}

// Open resumes from what is on disk, which may be nothing. It checks every hash
// and no signature. Damage gives wire.ErrDamaged.
func Open(c Config) (*Ledger, error) {
	l := &Ledger{
		scope: c.Scope, pin: c.Pin, self: c.Self, shared: c.Shared, disk: disk{store: c.Disk},
		byHash: map[wire.Hash]*Node{}, book: newOrderBook(), words: newWordBook(), dates: newWordBook(), proofs: map[wire.Key]*Proof{},
		boxes: map[wire.Hash]ballotBox{},
	}
	switch stored := l.disk.get(stateKey); {
	case stored == nil && (l.disk.get(stepKey(0)) != nil):
		l.disk.fail(fmt.Errorf("its head is %w", errGone))
	case stored != nil:
		var err error
		if l.state, err = wire.DecodeStored[state]("the log's head", stored, diskVersion); wire.Reason(err) == wire.ErrNeedsUpgrade {
			if s, later := wire.DecodeStored[state]("the log's head", stored, treeVersion); later == nil {
				l.state, err = s, nil
			}
		}
		if err != nil {
			return nil, err
		}
		if l.disk.fail(l.openHead()); l.disk.err == nil {
			l.disk.fail(l.openPending())
		}
	}
	if l.disk.err != nil {
		return nil, l.disk.err
	}
	l.news = News{}
	return l, nil
}

var errGone = wire.Refusal("missing")

func (l *Ledger) openHead() error {
	s := &l.state
	if genesis, ok := l.step(0); !ok || genesis.Header.Hash() != l.scope.Log {
		return fmt.Errorf("it is not log %s", l.scope.Log.Short())
	}
	n := l.acceptedNode(s.Head.Position)
	if n == nil || n.Hash != s.Head.Hash || s.Manifest != nil && n.Header.Members != s.Manifest.Root() {
		return fmt.Errorf("entry %v is %w", s.Head, errGone)
	}
	var err error
	if n.Roster, err = l.openRoster(n.Header.Members, s.Manifest); err != nil {
		return err
	}
	n.shared = l.shared
	n.history, n.authority, n.admins = s.History, n.Header.Authority, s.Admins
	if n.Header.IsAuthority() {
		n.authority = n.Ref()
	}
	n.mandate = l.mandateOf(n.authority)
	if n.judges = n.mandate; n.Header.IsAuthority() && n.Header.Position > 0 {
		n.judges = l.mandateOf(n.Header.Authority)
	}
	if n.mandate == nil || n.judges == nil {
		return fmt.Errorf("an authority entry is %w", errGone)
	}
	l.head = n
	return l.openHistory()
}

// openHistory checks the newest hashes, and the subtrees that sum up the rest, against the head.
// An earlier release may have given a spoiled tile a good checksum.
func (l *Ledger) openHistory() (err error) {
	h := &l.head.Header
	t := l.trail(h.Position-min(h.Position, lately), h.Position)
	if l.head.earlier, err = t.check(h.Position, h.History); err != nil {
		return fmt.Errorf("its entries' hashes are spoiled: %s", err) //nolint:errorlint // nobody forged them
	}
	l.disk.keepsAll = l.disk.get(keepsAllKey) != nil
	l.noteHead()
	return nil
}

func (l *Ledger) openPending() error {
	for _, key := range l.disk.scan(barPrefix) {
		if len(key) != hashSize {
			return fmt.Errorf("a barred key is %w", wire.ErrMalformed)
		}
		l.book.barred = append(l.book.barred, wire.Key(key))
	}
	for _, o := range readAll[Order](&l.disk, orderPrefix) {
		l.file(RemovalID(o.Keys), o)
	}
	for _, w := range readAll[Withdrawal](&l.disk, wordPrefix) {
		l.fileWord(&word{w, w.ID()})
	}
	l.reviewDates()
	l.reviewJudges()
	l.openStepsAhead()
	for _, c := range readAll[RemovalCertificate](&l.disk, certificatePrefix) {
		l.fileCertificate(l.weigh(c, c.ID()))
	}
	for _, p := range readAll[Proof](&l.disk, proofPrefix) {
		l.proofs[p.Admin] = &p
	}
	if lock, ok := read[Certificate](&l.disk, lockKey); ok {
		l.lock = &lock
	}
	records := readAll[Record](&l.disk, nodePrefix)
	lists.SortStable(records, func(a, b Record) int { return cmp.Compare(a.Entry.Header.Position, b.Entry.Header.Position) })
	for _, r := range records {
		judges := l.mandateOf(r.Entry.Header.Admins)
		if h := &r.Entry.Header; h.checkFormat() != nil {
			l.markSaved()
			l.noteFormat(h, r.Votes)
			continue // a newer release stored it, and finds it again
		}
		n, err := l.place(r.Entry, judges)
		if err != nil {
			return err
		}
		if n.judges == nil {
			return fmt.Errorf("the admins who judge entry %v are %w", n.Ref(), errGone)
		}
		n.Votes = r.Votes
		l.hold(n)
	}
	for _, t := range readAll[Tally](&l.disk, tallyPrefix) {
		if c := l.HeldChange(t.Change); c != nil {
			l.boxes[t.Change] = ballotBox{t, c}
		}
	}
	l.markSaved()
	l.enforce(sortedKeys(l.book.naming))
	l.markWithdrawn(l.nodes...)
	l.reviewQuarantine()
	return nil
}
