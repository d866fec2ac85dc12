package passkey

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

const token = "the token that the browser chose"

var page = &url.URL{Scheme: "https", Host: "approve.example.org"}

// The flags in an authenticator's data.
const present, verified, attested = 0x01, 0x04, 0x40

// A phone is a browser and its authenticator.
type phone struct {
	testing.TB
	key    *ecdsa.PrivateKey
	origin string
	flags  byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPhone(t testing.TB) phone {
	return phone{t, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), page.String(), present | verified}
}

// prove answers the guard's challenge to an act.
func (p phone) prove(g *Guard, a Act) Proof {
	p.Helper()
	c, err := g.Challenge(a)
	if err != nil {
		p.Fatal(err)
	}
	return p.answer(a, c)
}

func (p phone) answer(a Act, c Challenge) Proof {
	text := base64.RawURLEncoding.EncodeToString
	point, party := must(p.key.PublicKey.Bytes()), sha256.Sum256([]byte(page.Hostname()))
	id, data := point[1:17], append(party[:], p.flags, 0, 0, 0, 0)
	client, response := map[string]string{"type": "webauthn.get", "challenge": text(c.Challenge), "origin": p.origin}, map[string]string{}
	if a.Link != "" {
		client["type"], data[len(party)] = "webauthn.create", p.flags|attested
		public := must(cbor.Marshal(map[int]any{1: 2, 3: -7, -1: 1, -2: point[1:33], -3: point[33:]}))
		data = slices.Concat(data, make([]byte, 16), []byte{0, byte(len(id))}, id, public)
		response["attestationObject"] = text(must(cbor.Marshal(map[string]any{"fmt": "none", "attStmt": map[string]int{}, "authData": data})))
	} else {
		sum := sha256.Sum256(must(json.Marshal(client)))
		signed := sha256.Sum256(slices.Concat(data, sum[:]))
		response["authenticatorData"], response["signature"] = text(data), text(must(ecdsa.SignASN1(rand.Reader, p.key, signed[:])))
	}
	response["clientDataJSON"] = text(must(json.Marshal(client)))
	return Proof{a, c.Nonce, must(json.Marshal(map[string]any{"id": text(id), "rawId": text(id), "type": "public-key", "response": response}))}
}

func newGuard(t testing.TB) *Guard {
	return NewGuard(File{filepath.Join(t.TempDir(), "admin.key"), wire.Key{1}}, wire.Hash{2})
}

// invite returns the act that pairs a passkey.
func invite(g *Guard, token string) Act {
	_, secret, _ := strings.Cut(must(g.file.Invite(page)), "#passkey=")
	return Act{Link: secret, Token: token}
}

func paired(t testing.TB) (*Guard, phone) {
	g, p := newGuard(t), newPhone(t)
	if err := g.Admit(p.prove(g, invite(g, token))); err != nil {
		t.Fatal(err)
	}
	return g, p
}

func approval() Act { return Act{Tap: &wallet.Tap{Item: wire.Hash{3}, Read: wire.Hash{4}}} }
