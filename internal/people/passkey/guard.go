package passkey

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/go-webauthn/webauthn/protocol"
	"github.com/go-webauthn/webauthn/protocol/webauthncose"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

// An agent's refusals, in words for the page.
var (
	ErrUnpaired = errors.New("this browser is not paired with your agent")
	ErrRestored = errors.New("your agent was restored from a backup, so it obeys no passkey until you open a new link. Ask your IT lead for that")
	ErrSpent    = errors.New("that unlock was used already, or took too long. If the card still asks, tap again")
	ErrForged   = errors.New("your agent refuses that, because your passkey did not sign it")
)

// An Act is one thing that a passkey is asked to authorise: a Tap, or else letting the browser with Token read the page.
// With the secret of a Link, that browser also pairs the passkey.
type Act struct {
	Tap   *wallet.Tap `json:"tap,omitempty"`
	Token string      `json:"token,omitempty"`
	Link  string      `json:"link,omitempty"`
}

func (a Act) verb() string {
	switch {
	case a.Tap != nil:
		return a.Tap.Verb()
	case a.Link != "":
		return "pair"
	}
	return "sign in"
}

// A Challenge is what the passkey is to sign for an act. ID names the passkey, and Admin the key that it is for.
type Challenge struct {
	Nonce     []byte   `json:"nonce"`
	Challenge []byte   `json:"challenge"`
	ID        []byte   `json:"id,omitempty"`
	Admin     wire.Key `json:"admin"`
}

// A Proof is an act with the browser's PublicKeyCredential for its challenge.
type Proof struct {
	Act        Act             `json:"act"`
	Nonce      []byte          `json:"nonce"`
	Credential json.RawMessage `json:"credential"`
}

// A Guard decides which acts the admin has authorised. It works each challenge out again from the act that it is given.
type Guard struct {
	file File
	log  wire.Hash
	now  func() time.Time

	mu     sync.Mutex
	nonces mint
}

// NewGuard returns the guard of a key in one log.
func NewGuard(file File, log wire.Hash) *Guard {
	g := &Guard{file: file, log: log, now: time.Now}
	g.nonces.spend()
	return g
}

// challenge covers the whole act, and so the digest of the words on a tap's card.
func (g *Guard) challenge(a Act, nonce []byte) protocol.URLEncodedBase64 {
	sum := wire.Digest("passkey/1", [][]byte{g.log[:], g.file.Admin[:], []byte(a.verb()), wire.Encode(a), nonce})
	return sum[:]
}

// pairingFor refuses an act that no passkey could authorise now.
func (g *Guard) pairingFor(a Act) (pairing, error) {
	const minToken = 26
	p, err := g.file.read()
	switch {
	case err != nil:
		return p, err
	case a.Tap == nil && len(a.Token) < minToken, a.Tap != nil && a.Token+a.Link != "":
		return p, fmt.Errorf("%w: an act has a tap, or else a token of at least %d characters", wire.ErrMalformed, minToken)
	case a.Link != "" && !p.invites(a.Link, g.now()), a.Link == "" && len(p.Public) == 0:
		return p, ErrUnpaired
	}
	return p, nil
}

// Challenge issues a nonce for an act.
func (g *Guard) Challenge(a Act) (Challenge, error) {
	p, err := g.pairingFor(a)
	if err != nil {
		return Challenge{}, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	nonce := g.nonces.issue(g.now())
	return Challenge{Nonce: nonce, Challenge: g.challenge(a, nonce), ID: p.ID, Admin: g.file.Admin}, nil
}

// redeem verifies a proof and spends its nonce. It returns the pairing, with the new passkey if the proof pairs one.
func (g *Guard) redeem(proof Proof) (pairing, error) {
	p, err := g.pairingFor(proof.Act)
	if err != nil {
		return p, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.nonces.fresh(proof.Nonce, g.now()) {
		return p, ErrSpent
	}
	verify := p.verify
	if proof.Act.Link != "" {
		verify = p.register
	}
	if err := verify(proof.Credential, g.challenge(proof.Act, proof.Nonce).String()); err != nil {
		return p, fmt.Errorf("%w (%.100s)", ErrForged, err.Error())
	}
	g.nonces.spend()
	return p, nil
}

// What both of WebAuthn's ceremonies demand: the owner's finger, face or PIN, on the page itself and not in a frame.
const inAFrame, userVerified, userPresent = false, true, true

func (p *pairing) verify(credential []byte, challenge string) error {
	assertion, err := protocol.ParseCredentialRequestResponseBytes(credential)
	if err != nil {
		return err
	}
	return assertion.Verify(challenge, p.relyingParty(), "", []string{p.Origin}, nil, nil, protocol.TopOriginExplicitVerificationMode,
		inAFrame, userVerified, userPresent, p.Public, protocol.SignaturePolicy{})
}

var algorithms = []protocol.CredentialParameter{
	{Type: protocol.PublicKeyCredentialType, Algorithm: webauthncose.AlgEdDSA},
	{Type: protocol.PublicKeyCredentialType, Algorithm: webauthncose.AlgES256},
	{Type: protocol.PublicKeyCredentialType, Algorithm: webauthncose.AlgRS256},
}

// register takes a new passkey, and ends the link. It asks for no attestation, which phones do not give.
func (p *pairing) register(credential []byte, challenge string) error {
	made, err := protocol.ParseCredentialCreationResponseBytes(credential)
	if err != nil {
		return err
	}
	_, err = made.Verify(challenge, p.relyingParty(), []string{p.Origin}, nil, nil, protocol.TopOriginExplicitVerificationMode,
		inAFrame, userVerified, userPresent, nil, algorithms, protocol.AttestationPolicy{}, protocol.SignaturePolicy{})
	*p = pairing{Origin: p.Origin, ID: made.RawID, Public: made.Response.AttestationObject.AuthData.AttData.CredentialPublicKey}
	return err
}

// Admit lets a browser read the page, and first pairs its passkey if it has the link.
func (g *Guard) Admit(proof Proof) error {
	if proof.Act.Tap != nil {
		return fmt.Errorf("%w: a tap lets no browser in", wire.ErrMalformed)
	}
	return g.file.replace(func() (pairing, error) {
		p, err := g.redeem(proof)
		p.admit(proof.Act.Token)
		return p, err
	})
}

// Admits refuses a token that may not read the page.
func (g *Guard) Admits(token string) error {
	p, err := g.file.read()
	if err == nil && !p.admits(token) {
		return ErrUnpaired
	}
	return err
}

// Authorise returns the tap that a proof authorises, once.
func (g *Guard) Authorise(proof Proof) (wallet.Tap, error) {
	if proof.Act.Tap == nil {
		return wallet.Tap{}, fmt.Errorf("%w: it has no tap", wire.ErrMalformed)
	}
	if _, err := g.redeem(proof); err != nil {
		return wallet.Tap{}, err
	}
	return *proof.Act.Tap, nil
}
