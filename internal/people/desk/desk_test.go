package desk

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

const browserToken, passkeyToken = "the token that the browser chose", "the token that its passkey gives"

// A room is a desk, and the daemon behind it.
type room struct {
	Device
	*Desk
	t       testing.TB
	org     *chaintest.Org
	key     wire.Key
	locked  wallet.Locked
	record  []byte
	link    string
	imports int
	// opened is the last link that the browser has opened.
	opened string
	// ledger, if set, takes the imports, unless they fail with down.
	ledger *chain.Ledger
	down   error
	// silence is why the votes cannot be gathered.
	silence error
	// spared holds the devices on which the daemon has a dismissal by the admin.
	spared []wire.Key
	// open holds restored vouchers' challenges until they are answered.
	open    []challenge.Challenge
	answers []challenge.Answer
}

func (r *room) Challenges(context.Context, wire.Key) ([]challenge.Challenge, error) {
	return r.open, nil
}

func (r *room) AnswerChallenges(_ context.Context, a challenge.Answer) error {
	r.open, r.answers = nil, append(r.answers, a)
	return nil
}

func (r *room) Status(context.Context) (api.Status, error)                { return api.Status{}, nil }
func (r *room) Dismiss(context.Context, reports.Dismissal) error          { return nil }
func (r *room) Reports(context.Context) ([]api.Report, error)             { return nil, nil }
func (r *room) Log(context.Context, api.LogQuery) ([]api.Entry, error)    { return nil, nil }
func (r *room) Answering(context.Context, []wire.Key) ([]wire.Key, error) { return nil, nil }
func (r *room) Spared(context.Context, wire.Key) ([]wire.Key, error)      { return r.spared, nil }
func (r *room) GatherVotes(context.Context) error                         { return r.silence }

func (r *room) Export(context.Context, api.What) ([]byte, error) {
	if r.ledger != nil {
		return r.ledger.Snapshot().Encode(), nil
	}
	return r.org.Checkpoint().Encode(), nil
}

func (r *room) Import(_ context.Context, data []byte) (api.Outcome, error) {
	r.imports++
	b, err := chain.DecodeBundle(data)
	if err = cmp.Or(err, r.down); err == nil && r.ledger != nil {
		_, err = r.ledger.Add(b)
	}
	return api.Outcome{}, err
}

func newRoom(t testing.TB) *room {
	r := &room{t: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})}
	site, err := NewSite("http://localhost:8080")
	r.must(err)
	r.Desk = &Desk{cfg: Config{Admin: "ann", Site: site, Device: r, Paired: func(Request) {}}, pairingDir: pairingDir(t.TempDir()), log: r.org.Scope.Log, device: r.org.Key("clinic-1-gateway")}
	r.route()
	key, record, err := wallet.NewKey(r.log, wallet.Lock{Secret: make([]byte, 32)})
	r.must(err)
	r.key, r.locked, r.record = key.Public, key, record
	r.link, err = r.pairingDir.invitation()
	r.must(err)
	return r
}

func (r *room) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

// call takes a method and a path.
func (r *room) call(what, token, body string) int { return r.reply(what, token, body).Code }

func (r *room) reply(what, token, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(what, " ")
	request, w := httptest.NewRequestWithContext(context.Background(), method, "http://localhost:8080/api/"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(linkHeader, r.opened)
	r.ServeHTTP(w, request)
	return w
}

func (r *room) want(status int, what, token, body string) {
	if r.t.Helper(); r.call(what, token, body) != status {
		r.t.Errorf("%s with the token %q did not give %d", what, token, status)
	}
}

func (r *room) pairing(token string) string {
	return fmt.Sprintf(`{"key":"%s","token":%q}`, r.key, token)
}

func (r *room) deposit(revision uint64, bundle []byte) string {
	body, err := json.Marshal(deposit{vault: vault{Revision: revision, Record: r.record}, PasskeyToken: passkeyToken, Bundle: bundle})
	r.must(err)
	return string(body)
}

func (r *room) enrol() {
	r.org.Append(r.org.Change(roster.Change{AddAdmins: []roster.Admin{{Key: r.key, Name: "ann"}}, Desks: []roster.Desk{{Admin: r.key, Device: r.device}}}))
}

func enrolled(t testing.TB) *room {
	r := newRoom(t)
	r.want(http.StatusOK, "POST pair", r.link, r.pairing(browserToken))
	r.enrol()
	r.want(http.StatusOK, "POST vault", browserToken, r.deposit(1, nil))
	return r
}

var calls = []string{"GET hello", "POST pair", "GET vault", "POST vault", "GET state", "GET snapshot"}

func (r *room) wantShutOut(tokens ...string) {
	r.t.Helper()
	for _, token := range tokens {
		for _, what := range calls {
			r.want(http.StatusUnauthorized, what, token, r.pairing(browserToken))
		}
	}
}

func TestOnlyTheLinkPairsABrowserAndOnlyOnce(t *testing.T) {
	r := newRoom(t)
	r.wantShutOut("", browserToken, r.link[1:])
	r.want(http.StatusUnauthorized, "GET snapshot", r.link, "")
	r.want(http.StatusUnprocessableEntity, "POST pair", r.link, r.pairing("short"))
	r.want(http.StatusOK, "POST pair", r.link, r.pairing(browserToken))
	r.wantShutOut("", r.link, passkeyToken)
}

func TestOnlyThePairedBrowserAndItsPasskeyGetIn(t *testing.T) {
	r := enrolled(t)
	r.wantShutOut("", r.link, browserToken+"!")
	r.want(http.StatusOK, "GET snapshot", browserToken, "")
	r.want(http.StatusOK, "GET state", passkeyToken, "")
	r.must(ShutOut(string(r.pairingDir), "ann"))
	r.wantShutOut("", browserToken, passkeyToken)
}

func TestAKeyThatIsNoAdminsSeesAndDeliversNothing(t *testing.T) {
	r := newRoom(t)
	bundle := r.org.Checkpoint().Encode()
	r.want(http.StatusOK, "POST pair", r.link, r.pairing(browserToken))
	r.want(http.StatusForbidden, "GET snapshot", browserToken, "")
	r.want(http.StatusForbidden, "GET state", browserToken, "")
	r.want(http.StatusForbidden, "POST vault", browserToken, r.deposit(1, bundle))
	r.enrol()
	if r.want(http.StatusOK, "POST vault", browserToken, r.deposit(2, bundle)); r.imports != 1 {
		t.Errorf("%d imports", r.imports)
	}
}

func TestSignaturesFromAnOlderRecordGoNowhere(t *testing.T) {
	r := enrolled(t)
	r.want(http.StatusOK, "POST vault", browserToken, r.deposit(3, nil))
	if r.want(http.StatusConflict, "POST vault", browserToken, r.deposit(2, r.org.Checkpoint().Encode())); r.imports != 0 {
		t.Error("they reached the daemon")
	}
}

func TestWhatTheVaultTookIsDeliveredBeforeItIsShown(t *testing.T) {
	r := enrolled(t)
	r.ledger = r.org.Ledger()
	stolen := r.org.Key("clinic-1-device-1")
	table, err := wallet.Lay(r.ledger, r.key, r.record, nil)
	r.must(err)
	w := wallet.Wallet{Key: r.locked}
	_, err = w.Load(r.ledger.Snapshot().Encode(), nil)
	r.must(err)
	signed, err := w.Sign(wallet.Lock{Secret: make([]byte, 32)}, r.record, []wallet.Tap{*table.Removal(stolen, "").Approve})
	r.must(err)

	r.record, r.down = signed.Record, api.ErrNotRunning
	r.want(http.StatusServiceUnavailable, "POST vault", browserToken, r.deposit(2, signed.Bundle))
	r.want(http.StatusServiceUnavailable, "GET state", passkeyToken, "")
	r.down = nil
	r.want(http.StatusOK, "GET state", passkeyToken, "")
	if removal, _ := r.ledger.Removal(stolen); len(removal.Signers) != 1 {
		t.Errorf("the page shows an approval, and the daemon has %v", removal.Signers)
	}
}

func FuzzCalls(f *testing.F) {
	r := enrolled(f)
	f.Add(uint8(1), "", r.pairing(passkeyToken))
	f.Add(uint8(3), "", r.deposit(2, chain.Bundle{Log: r.log}.Encode()))
	f.Add(uint8(4), "find=clinic&device="+r.device.String(), "")
	f.Add(uint8(4), "reason=lost&remove="+r.org.Key("clinic-1-device-1").String(), "")
	kept, err := r.pairingDir.vault(r.key)
	r.must(err)
	f.Fuzz(func(t *testing.T, which uint8, query, body string) {
		r.t = t
		values, _ := url.ParseQuery(query)
		what := calls[int(which)%len(calls)] + "?" + values.Encode()
		r.want(http.StatusUnauthorized, what, "a stranger", body)
		r.call(what, browserToken, body)
		r.want(http.StatusOK, "GET vault", browserToken, "")
		r.must(os.WriteFile(r.pairingDir.file(vaultFile), kept.encode(), 0o600))
	})
}

func TestACertificateMustBeCurrentAndForOneDomain(t *testing.T) {
	const name = "approve.example.org"
	site, _ := NewSite("https://" + name)
	soon := time.Now().Add(time.Hour)
	for leaf, want := range map[*x509.Certificate]bool{
		{NotAfter: soon, DNSNames: []string{name, "example.org"}}:     true,
		{NotAfter: soon, DNSNames: []string{name, "another.example"}}: false,
		{NotAfter: soon, DNSNames: []string{"www.example.org"}}:       false,
		{NotAfter: time.Now(), DNSNames: []string{name}}:              false,
	} {
		site.load = func() (*tls.Certificate, error) { return &tls.Certificate{Leaf: leaf}, nil }
		if _, err := site.certificate(); (err == nil) != want {
			t.Errorf("for %v until %v: %v", leaf.DNSNames, leaf.NotAfter, err)
		}
	}
}

func TestABrowserThatTheSecondReleasePairedGetsIn(t *testing.T) {
	if request, ok := pairingDir("testdata/56a1ef9").knows(browserToken); !ok || request.Name != "admin4" {
		t.Errorf("it gave %+v", request)
	}
}
