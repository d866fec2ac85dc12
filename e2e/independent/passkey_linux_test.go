package independent

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	ns "qmesh/internal/proof/netnstest"
)

const pageURL, browserToken = "http://localhost:8700", "the token that the browser chose"

// A passkey is an admin's phone. It makes the calls that the page makes.
type passkey struct {
	w    *world
	desk *device
	key  *ecdsa.PrivateKey
}

// An act is a tap, or else a pairing.
type act struct {
	Tap   json.RawMessage `json:"tap,omitempty"`
	Token string          `json:"token,omitempty"`
	Link  string          `json:"link,omitempty"`
}

type proof struct {
	Act        act    `json:"act"`
	Nonce      []byte `json:"nonce"`
	Credential struct {
		ID       string            `json:"id"`
		RawID    string            `json:"rawId"`
		Type     string            `json:"type"`
		Response map[string]string `json:"response"`
	} `json:"credential"`
}

// pair makes a passkey for the agent of an admin, whose desk is running.
func (w *world) pair(admin int, desk *device) passkey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	w.must(err)
	p := passkey{w, desk, key}
	_, link, _ := strings.Cut(w.run(desk, "agent", "pair", "--key", w.key(admin), "--url", pageURL), "#passkey=")
	ns.Eventually(w.t, "the phone to pair", func() error {
		proved, err := p.prove(act{Link: link, Token: browserToken})
		if err != nil {
			return err
		}
		return p.call("agent/admit", proved, &struct{}{})
	})
	return p
}

func (p passkey) call(path string, in, out any) error {
	method, body := http.MethodGet, []byte(nil)
	if in != nil {
		method = http.MethodPost
		body, _ = json.Marshal(in)
	}
	request, _ := http.NewRequestWithContext(p.w.t.Context(), method, pageURL+"/api/"+path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+browserToken)
	dial := func(context.Context, string, string) (net.Conn, error) {
		return p.desk.Dial("tcp4", "127.0.0.1:8700", spread)
	}
	response, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s", path, response.Status, body)
	}
	return json.Unmarshal(body, out)
}

func (p passkey) prove(a act) (proved proof, _ error) {
	const presentAndVerified, attested = 0x05, 0x40
	var asked struct{ Nonce, Challenge []byte }
	if err := p.call("agent/challenge", a, &asked); err != nil {
		return proved, err
	}
	text, party := base64.RawURLEncoding.EncodeToString, sha256.Sum256([]byte("localhost"))
	point, _ := p.key.PublicKey.Bytes()
	id, data, ceremony := point[1:17], append(party[:], presentAndVerified, 0, 0, 0, 0), "get"
	if a.Link != "" {
		ceremony, data[len(party)] = "create", presentAndVerified|attested
	}
	client := fmt.Appendf(nil, `{"type":"webauthn.%s","challenge":%q,"origin":%q}`, ceremony, text(asked.Challenge), pageURL)
	response := map[string]string{"clientDataJSON": text(client)}
	if a.Link != "" {
		public, _ := cbor.Marshal(map[int]any{1: 2, 3: -7, -1: 1, -2: point[1:33], -3: point[33:]})
		data = slices.Concat(data, make([]byte, 16), []byte{0, byte(len(id))}, id, public)
		object, _ := cbor.Marshal(map[string]any{"fmt": "none", "attStmt": struct{}{}, "authData": data})
		response["attestationObject"] = text(object)
	} else {
		sum := sha256.Sum256(client)
		signed := sha256.Sum256(slices.Concat(data, sum[:]))
		signature, _ := ecdsa.SignASN1(rand.Reader, p.key, signed[:])
		response["authenticatorData"], response["signature"] = text(data), text(signature)
	}
	proved.Act, proved.Nonce = a, asked.Nonce
	proved.Credential.ID, proved.Credential.RawID, proved.Credential.Type, proved.Credential.Response = text(id), text(id), "public-key", response
	return proved, nil
}

// tap presses a button on a change's card, and returns what was sent.
func (p passkey) tap(button, id string) (proved proof) {
	p.w.t.Helper()
	ns.Eventually(p.w.t, "a tap to "+button+" "+id, func() (err error) {
		var page struct{ Cards []map[string]json.RawMessage }
		if err := p.call("state", nil, &page); err != nil {
			return err
		}
		for _, card := range page.Cards {
			if string(card["id"]) == `"`+id+`"` && card[button] != nil {
				if proved, err = p.prove(act{Tap: card[button]}); err != nil {
					return err
				}
				return p.send(proved)
			}
		}
		return fmt.Errorf("no card offers that: %s", page.Cards)
	})
	return proved
}

func (p passkey) send(proved proof) error {
	var outcome json.RawMessage
	since, err := p.w.now(), p.call("agent/tap", proved, &outcome)
	p.w.note(event{Kind: ran, Who: "a passkey", Desk: p.desk.Name, Since: since, Text: fmt.Sprintf("%s: %s %v", proved.Act.Tap, outcome, err)})
	return err
}
