package desk

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/roster"
	"qmesh/internal/people/desk/wallet"
)

func (r *room) page() (page state) {
	r.t.Helper()
	request, w := httptest.NewRequestWithContext(context.Background(), http.MethodGet, "http://localhost:8080/api/state", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+browserToken)
	r.ServeHTTP(w, request)
	r.must(json.Unmarshal(w.Body.Bytes(), &page))
	return page
}

// approve signs the one card on the page as a browser with the vault's record would, and deposits it.
func (r *room) approve(stalePage bool) (status int, signed wallet.Signed) {
	r.t.Helper()
	page := r.page()
	tap := *page.Cards[slices.IndexFunc(page.Cards, func(c card) bool { return c.Approve != nil })].Approve
	tap.MayBeOld = tap.MayBeOld && !stalePage
	v, err := r.pairingDir.vault(r.key)
	r.must(err)
	browser := wallet.Wallet{Key: r.locked}
	_, err = browser.Load(r.ledger.Snapshot().Encode(), nil)
	r.must(err)
	signed, err = browser.Sign(wallet.Lock{Secret: make([]byte, 32)}, v.Record, []wallet.Tap{tap})
	r.must(err)
	r.record = signed.Record
	body, err := json.Marshal(deposit{vault: vault{Revision: v.Revision + 1, Record: r.record}, PasskeyToken: passkeyToken, Bundle: signed.Bundle, Testimony: signed.Testimony})
	r.must(err)
	return r.call("POST vault", browserToken, string(body)), signed
}

// restore moves the desk to a copy of a directory, and opens its new link in the browser.
func (r *room) restore(backup string) {
	r.moveTo(backup)
	r.openLink()
	r.want(http.StatusOK, "GET hello", browserToken, "")
}

func (r *room) openLink() {
	var err error
	r.opened, err = r.pairingDir.invitation()
	r.must(err)
}

func (r *room) moveTo(backup string) {
	r.letTheClockTick()
	r.pairingDir = pairingDir(r.t.TempDir())
	r.must(os.CopyFS(string(r.pairingDir), os.DirFS(backup)))
}

// letTheClockTick returns once a new file is younger than all before it. Files' times are coarse.
func (r *room) letTheClockTick() {
	for made := store.Born(r.t.TempDir()); !made.IsZero() && !store.Born(r.t.TempDir()).After(made); {
		time.Sleep(time.Millisecond)
	}
}

func TestABackupMadeJustAfterRecoveringIsACopy(t *testing.T) {
	r := enrolled(t)
	r.restore(string(r.pairingDir))
	r.must(Recover(string(r.pairingDir)))
	backup := t.TempDir()
	r.must(os.CopyFS(backup, os.DirFS(string(r.pairingDir))))
	if r.copied(r.key) {
		t.Error("the vault is still a copy")
	}
	if r.restore(backup); !r.copied(r.key) {
		t.Error("its backup passes for the original")
	}
}

func TestRecoveringPutsADamagedVaultAside(t *testing.T) {
	r := enrolled(t)
	r.must(os.Truncate(r.pairingDir.file(vaultFile), 20))
	r.must(Recover(string(r.pairingDir)))
	r.want(http.StatusOK, "POST vault", browserToken, r.deposit(2, nil))
	if kept, err := os.ReadFile(r.pairingDir.file(damagedVaultFile)); len(kept) != 20 || r.copied(r.key) {
		t.Errorf("%d bytes were kept (%v), or the browser's record is taken for a copy", len(kept), err)
	}
}

func TestARecordThatIsDamagedInsideTheVaultReachesNoBrowser(t *testing.T) {
	r := enrolled(t)
	r.want(http.StatusOK, "POST vault", browserToken, r.deposit(2, nil))
	v, err := r.pairingDir.vault(r.key)
	r.must(err)
	v.Record[len(v.Record)/4] ^= 1
	r.must(store.WriteFile(r.pairingDir.file(vaultFile), v.encode()))
	if r.call("GET vault", browserToken, "") == http.StatusOK {
		t.Error("a browser would put it in the place of its own")
	}
	r.must(Recover(string(r.pairingDir)))
	if v, err := r.pairingDir.vault(r.key); err != nil || !slices.Equal(v.Record, r.record) {
		t.Errorf("it is not mended, or gave %v", err)
	}
}

func TestRecoveringTakesTheSpareOfAVaultThatIsGoneOrAnothers(t *testing.T) {
	for name, spoil := range map[string]func(file string) error{
		"gone": os.Remove,
		"another's": func(file string) error {
			return store.WriteFile(file, vault{Revision: 2}.encode())
		},
	} {
		r := enrolled(t)
		r.want(http.StatusOK, "POST vault", browserToken, r.deposit(2, nil))
		r.must(errors.Join(spoil(r.pairingDir.file(vaultFile)), Recover(string(r.pairingDir))))
		if r.call("GET vault", passkeyToken, "") != http.StatusOK {
			t.Errorf("%s: the passkey is shut out", name)
		}
	}
}

func TestRecoveringStillAdmitsABrowserThatCameInByItsPasskey(t *testing.T) {
	const token = "the token that its passkey gives"
	r := enrolled(t)
	r.must(r.advance(r.key, deposit{vault: vault{Revision: 2, Record: r.record, Key: json.RawMessage(`"locked"`)}, PasskeyToken: token}))
	r.must(errors.Join(os.Truncate(r.pairingDir.file(vaultFile), 20), Recover(string(r.pairingDir))))
	r.want(http.StatusOK, "GET vault", token, "")
	r.must(ShutOut(string(r.pairingDir), Admin(string(r.pairingDir))))
	for _, name := range []string{spareVaultFile, damagedVaultFile} {
		if _, err := os.Stat(r.pairingDir.file(name)); err == nil {
			t.Errorf("%s outlasts its browser", name)
		}
	}
}

func TestARestoredDeskCastsNoVoteUntilItHasCaughtUp(t *testing.T) {
	for name, restore := range map[string]func(r *room, backup string){
		"the directory": (*room).restore,
		"the vault alone": func(r *room, backup string) {
			r.must(os.Rename(pairingDir(backup).file(vaultFile), r.pairingDir.file(vaultFile)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, backup := enrolled(t), t.TempDir()
			r.must(os.CopyFS(backup, os.DirFS(string(r.pairingDir))))
			waits := func(c roster.Change) {
				r.ledger = r.org.Ledger()
				_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{r.org.Vote(chaintest.Child(r.org.Head, c).Entry, r.org.Admins[0])}})
				r.must(err)
			}
			voted := func() bool {
				return slices.ContainsFunc(r.ledger.Nodes(), func(n *chain.Node) bool { return n.Voted(r.key) })
			}
			if waits(r.org.Change(roster.Change{Suffix: "one.internal"})); r.copied(r.key) {
				t.Fatal("the original is taken for a copy")
			}
			if status, _ := r.approve(false); status != http.StatusOK || !voted() {
				t.Fatalf("the first vote: %d", status)
			}

			restore(r, backup)
			r.silence = errors.New("a gateway is silent")
			waits(r.org.Remove("clinic-1-device-1")) // for the same slot
			if status, _ := r.approve(true); status != http.StatusConflict || voted() {
				t.Fatalf("a second vote from a page that was open: %d", status)
			}
			status, signed := r.approve(false)
			if removal, _ := r.ledger.Removal(r.org.Key("clinic-1-device-1")); status != http.StatusOK || voted() || !slices.Contains(removal.Signers, r.key) {
				t.Fatalf("want the order signed, and no vote: %d, %s", status, signed.Held)
			}

			r.silence, r.recovery.ended = nil, time.Time{}
			if status, _ := r.approve(false); status != http.StatusOK || !voted() {
				t.Fatalf("once caught up: %d", status)
			}
		})
	}
}

// The vault is from before the dismissal, which only the daemon holds.
func TestARestoredDeskRecallsItsAdminsDismissals(t *testing.T) {
	r := enrolled(t)
	r.restore(string(r.pairingDir))
	r.ledger = r.org.Ledger()
	_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{r.org.Vote(chaintest.Child(r.org.Head, r.org.Remove("clinic-1-device-1")).Entry, r.org.Admins[0])}})
	r.must(err)
	for _, r.spared = range [][]wire.Key{nil, {r.org.Key("clinic-1-device-1")}} {
		warnings := strings.Join(r.page().Cards[0].Warnings, " ")
		if strings.Contains(warnings, "you have rejected that") != (r.spared != nil) {
			t.Errorf("with %d dismissals the card warns: %q", len(r.spared), warnings)
		}
	}
}

// The browser signed before the desk had fetched its earlier vote, and the desk catches up as the answer arrives.
func TestADeskPassesOnNoVoteThatWouldConvictItsAdmin(t *testing.T) {
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	voteOn := func(suffix string) []byte {
		record := r.org.Vote(chaintest.Child(r.org.Head, r.org.Change(roster.Change{Suffix: suffix})).Entry, r.org.Admins[0])
		return chain.Bundle{Log: r.log, Records: []chain.Record{record}}.Encode()
	}
	admin := r.org.Admins[0].Public()
	_, err := r.Import(t.Context(), voteOn("one.internal"))
	r.must(err)
	if err := r.checkVotes(t.Context(), admin, voteOn("two.internal")); !errors.Is(err, errRestored) {
		t.Fatalf("a second vote in one slot gave %v", err)
	}
}

func TestARecoveredDeskMarksItsVotes(t *testing.T) {
	r := enrolled(t)
	r.restore(string(r.pairingDir))
	r.must(Recover(string(r.pairingDir)))
	r.ledger = r.org.Ledger()
	waiting := chaintest.Child(r.org.Head, r.org.Change(roster.Change{Suffix: "one.internal"}))
	_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{r.org.Vote(waiting.Entry, r.org.Admins[0])}})
	r.must(err)
	marked := func(v chain.Vote) bool { return v.Admin == r.key && v.Recovered() }
	if status, _ := r.approve(false); status != http.StatusOK || !slices.ContainsFunc(r.ledger.Node(waiting.Hash).Votes, marked) {
		t.Errorf("it has cast no marked vote: %d", status)
	}
	if r.pairingDir.unmarked() {
		t.Error("it would mark the record again for ever")
	}
}

func TestARestoredDeskSaysThatApprovalsMayCount(t *testing.T) {
	r := enrolled(t)
	r.restore(string(r.pairingDir))
	r.silence = errors.New("a gateway is silent")
	if said := strings.Join(r.page().Warnings, " "); !strings.Contains(said, "your other approvals may too") {
		t.Error(said)
	}
}

func TestAPageAnswersARestoredVoucherAndSaysWhetherItsRecordIsSound(t *testing.T) {
	for name, c := range map[string]struct {
		restored, stalePage bool
		want                []bool
	}{"sound": {want: []bool{false}}, "restored": {restored: true, want: []bool{true}}, "drawn before the restore": {restored: true, stalePage: true}} {
		r := enrolled(t)
		if r.ledger = r.org.Ledger(); c.restored {
			r.restore(string(r.pairingDir))
			r.silence = errors.New("a gateway is silent")
		}
		r.open = []challenge.Challenge{{Voucher: r.device, Nonce: wire.Hash{1}}}
		status, _ := r.approve(c.stalePage)
		var got []bool
		for _, a := range r.answers {
			got = append(got, a.Recovered)
		}
		if status != http.StatusOK || !slices.Equal(got, c.want) || len(r.page().Cards) != 1-len(got) {
			t.Errorf("%s: the status is %d, the answers say that the record was recovered: %v, and %d cards are left", name, status, got, len(r.page().Cards))
		}
	}
}

func TestARecoveredDeskProposesTheChangeThatEndsItsMark(t *testing.T) {
	r := enrolled(t)
	r.restore(string(r.pairingDir))
	r.must(Recover(string(r.pairingDir)))
	r.ledger = r.org.Ledger()
	offered := func() bool {
		return slices.ContainsFunc(r.page().Cards, func(c card) bool { return c.Approve != nil && c.Approve.Rotates })
	}
	if status, _ := r.approve(false); status != http.StatusOK || len(r.ledger.Nodes()) != 1 || offered() {
		t.Fatalf("the status is %d, and %d entries wait", status, len(r.ledger.Nodes()))
	}
	rotation := r.ledger.Nodes()[0]
	sealed := r.org.Vote(rotation.Entry, r.org.Admins[:2]...)
	sealed.Seal = r.org.Certify(chain.Commit, rotation)
	_, err := r.ledger.Add(chain.Bundle{Records: []chain.Record{sealed}})
	r.must(err)
	r.open = []challenge.Challenge{{Voucher: r.device, Nonce: wire.Hash{1}}}
	if r.approve(false); offered() || len(r.answers) != 1 || r.answers[0].Recovered {
		t.Errorf("once that is accepted, it answers %+v", r.answers)
	}
}
