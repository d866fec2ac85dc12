package wire

import (
	"bytes"
	"strings"
	"testing"
)

type sample struct {
	Key  Key    `cbor:"1,keyasint"`
	Size uint64 `cbor:"2,keyasint,omitempty"`
	Text string `cbor:"3,keyasint,omitempty"`
}

func TestDecodeAcceptsOnlyCanonicalBytes(t *testing.T) {
	want := sample{Key{1}, 5, "clinic"}
	good := Encode(want)
	if got, err := Decode[sample](good); err != nil || got != want {
		t.Fatalf("Decode = %v, %v", got, err)
	}
	for name, data := range map[string][]byte{
		"cut":           good[:len(good)-1],
		"trailing":      append(bytes.Clone(good), 0),
		"short key":     Encode(map[int][]byte{1: {1}}),
		"long key":      Encode(map[int][]byte{1: make([]byte, 33)}),
		"unknown field": Encode(map[int]Key{1: {}, 9: {}}),
		"padded number": bytes.Replace(good, []byte{2, 5}, []byte{2, 0x18, 5}, 1),
		"deep":          append(bytes.Repeat([]byte{0x81}, 1000), 0),
	} {
		if _, err := Decode[sample](data); Reason(err) != ErrMalformed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestSignatureIsBoundToLogAndLabel(t *testing.T) {
	key, scope := KeyFromSeed([32]byte{1}), Scope{Log: Hash{1}}
	sig, _ := key.Sign(Message(scope, "vote/1", 7))
	good := Claim{key.Public(), Message(scope, "vote/1", 7), sig}
	if !scope.Verify(good) || !scope.Verify(good, good) {
		t.Fatal("a true claim was refused")
	}
	for name, message := range map[string][]byte{
		"log":   Message(Scope{Log: Hash{2}}, "vote/1", 7),
		"label": Message(scope, "order/1", 7),
		"value": Message(scope, "vote/1", 8),
	} {
		if bad := (Claim{key.Public(), message, sig}); scope.Verify(bad) || scope.Verify(good, bad) {
			t.Errorf("the signature holds for another %s", name)
		}
	}
}

func TestExchangeHalvesMatch(t *testing.T) {
	key := KeyFromSeed([32]byte{2})
	public, err := key.Public().Exchange()
	if err != nil || !public.Equal(key.Exchange().PublicKey()) {
		t.Fatalf("the halves differ: %v", err)
	}
	for _, weak := range []Key{{}, {1}} {
		if weak.Check() == nil {
			t.Errorf("%s has small order and was accepted", weak.Short())
		}
	}
}

func TestTokenSurvivesWrappingAndNamesDamage(t *testing.T) {
	want := sample{Key{3}, 1, "x"}
	token := Token("qmesh-test1", want)
	if got, err := ParseToken[sample]("qmesh-test1", " "+token[:30]+"\r\n\u00a0"+token[30:]+"\n"); err != nil || got != want {
		t.Fatalf("ParseToken = %v, %v", got, err)
	}
	for text, reason := range map[string]Refusal{
		token[:len(token)-4]:                  ErrTruncated,
		strings.Replace(token, "AA", "AB", 1): ErrTruncated,
		Token("qmesh-other1", want):           ErrMalformed,
		token + strings.Repeat("A", MaxToken): ErrOversized,
	} {
		if _, err := ParseToken[sample]("qmesh-test1", text); Reason(err) != reason {
			t.Errorf("%.40s: got %v, want %s", text, err, reason)
		}
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(Token("t", sample{Text: "a"}))
	f.Fuzz(func(t *testing.T, text string) {
		v, err := ParseToken[sample]("t", text)
		if err != nil && Reason(err) == "" {
			t.Fatalf("unnamed refusal: %v", err)
		}
		if again, _ := ParseToken[sample]("t", Token("t", v)); again != v {
			t.Fatalf("%v came back as %v", v, again)
		}
	})
}
