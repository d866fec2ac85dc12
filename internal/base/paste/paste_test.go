package paste

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
)

func TestTokens(t *testing.T) {
	// Its digits include "--" and "_".
	one, two := wire.Token("qmesh-invite1", []byte("\x00\xfb\xef\xff a body that is long enough")), wire.Token("qmesh-request1", 7)
	if !strings.Contains(one, "--") || !strings.Contains(one, "_") {
		t.Fatal(one)
	}
	head, tail := one[:30], one[30:]
	for name, text := range map[string]string{
		"plain":               one + "\n",
		"curly quotes":        "“" + one + "”.",
		"code fence":          "```\n" + one + "\n```\n",
		"capitalised":         "Q" + one[1:],
		"invisible":           "qmesh\u2060" + head[5:] + "\u200b\u00ad" + tail + "\u00a0",
		"quoted and split":    "Hi,\r\n\r\n> Use " + head + "\r\n> " + tail + "\r\n>\r\n> Thanks\r\n",
		"sign-off":            one + "\nThanks, Ann\n",
		"words after":         one + " please confirm",
		"words joined on":     one + "Sent from my phone",
		"chat log":            "[02:10] Ann: " + one + "\n[02:11] Ann: got it?\n",
		"double spaced":       head + "\r\n\r\n" + tail,
		"wrapped at hyphen":   "qmesh-\n> " + one[6:],
		"quoted-printable":    one[:9] + "=\r\n" + head[9:] + "=\r\n" + tail + "=20\r\n",
		"a dash in its name":  strings.Replace(one, "-", "–", 1),
		"smart dashes":        strings.ReplaceAll(one, "--", "—"),
		"unbreakable hyphens": strings.ReplaceAll(one, "-", "\u2011"),
		"escaped markdown":    strings.ReplaceAll(one, "_", `\_`),
		"two text messages":   "(1/2) " + head + "\n(2/2) " + tail,
		"html":                "<p>" + head + "<wbr>" + tail + "<br></p>",
		"quoted in its reply": one + "\n\n> " + one,
	} {
		if got := Tokens(text); !slices.Equal(got, []string{one}) {
			t.Errorf("%s: got %q, want %q", name, got, one)
		}
	}
	reply := two + "\n\nOn Monday, Ann wrote:\n> " + one
	if got := Tokens(reply); !slices.Equal(got, []string{two, one}) {
		t.Errorf("two tokens gave %q", got)
	}
	if got := OfKind(reply, func(kind string) bool { return kind == "request" }); !slices.Equal(got, []string{two}) {
		t.Errorf("the requests in a reply are %q", got)
	}
	if got := Tokens("invitation.txt"); got != nil {
		t.Errorf("a file's name gave %q", got)
	}
}

func TestATokenIsFoundWholeOrRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "value")
		token, after := wire.Token("qmesh-order1", value), rapid.StringMatching(`[ -~\n]{0,40}`).Draw(t, "after")
		if got := Tokens(token + after); got[0] != token {
			t.Fatalf("got %q, want %q", got, token)
		}
		cut := rapid.IntRange(len("qmesh-order1:"), len(token)-1).Draw(t, "cut")
		got, err := wire.ParseToken[[]byte]("qmesh-order1", Tokens(token[:cut] + after)[0])
		if err == nil && !slices.Equal(got, value) {
			t.Fatalf("a token that was cut short was read as %x", got)
		}
	})
}

func FuzzPaste(f *testing.F) {
	f.Add("> Qmesh-invite1:AA\r\n> BB\n\nqmesh-request1:CC")
	f.Add("ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAI" + strings.Repeat("A", 43) + "\n> name")
	f.Fuzz(func(t *testing.T, text string) {
		for _, token := range Tokens(text) {
			if _, body, _ := strings.Cut(token, ":"); notBase64.MatchString(body) {
				t.Errorf("found %q", token)
			}
		}
		for _, key := range PublicKeys(text) {
			if len(key.Blob) != 51 {
				t.Errorf("found the key %x", key.Blob)
			}
		}
		PrivateKey(text)
	})
}

func TestAMistypedLineGivesWayOnlyToItsCorrection(t *testing.T) {
	line := func(device, admin string) string {
		return wire.Token("qmesh-order4", []wire.Hash{wire.Digest("test/1", device), wire.Digest("test/1", device+admin), wire.Digest("test/2", device+admin)})
	}
	right := line("phone", "ann")
	slip := right[:60] + right[61:]
	if got := Orders(slip + "\nSorry, I meant\n" + right); !slices.Equal(got, []string{right}) {
		t.Errorf("with its correction: %q", got)
	}
	if got := Orders(slip + "\n" + line("phone", "bob") + "\n" + line("laptop", "ann")); len(got) != 3 {
		t.Errorf("with other lines: %q", got)
	}
}
