package enrol

import (
	"crypto/rand"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Code is the secret that ties one device to one row of an inventory. It is the seed of a signing key.
// A hub sees that key's public half, so the code is long enough that nobody can search for it.
type Code struct {
	log    wire.Hash
	secret [13]byte
}

// A Ticket names a code to the hubs. It lets them recognise the code's signatures, and make none.
type Ticket = roster.Ticket

// digits are Crockford's, which leave out the letters that look like others.
var digits = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ").WithPadding(base32.NoPadding)

const codeDigits, groupDigits = 24, 4

// NewCode makes a code for one log.
func NewCode(log wire.Hash) Code {
	c := Code{log: log}
	rand.Read(c.secret[:])
	return c
}

// String gives the secret and two bytes that catch a typing mistake, or another log's code.
func (c Code) String() string {
	check := wire.Digest("code-check/1", [][]byte{c.log[:], c.secret[:]})
	text := digits.AppendEncode(nil, slices.Concat(c.secret[:], check[:2]))
	var groups []string
	for group := range slices.Chunk(text, groupDigits) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, "-")
}

// plainDigits undoes the ways in which people type a code.
func plainDigits(text string) string {
	return strings.Map(func(r rune) rune {
		switch r = unicode.ToUpper(r); {
		case unicode.In(r, unicode.White_Space, unicode.Dash, unicode.Cf):
			return -1
		case r == 'O':
			return '0'
		case r == 'I', r == 'L':
			return '1'
		}
		return r
	}, text)
}

// ParseCode reads a code. Its errors never repeat the text, which may be nearly a secret.
func ParseCode(log wire.Hash, text string) (Code, error) {
	c, text := Code{log: log}, plainDigits(text)
	data, err := digits.DecodeString(text)
	if err != nil || len(text) != codeDigits {
		return c, fmt.Errorf("%w: a code has %d letters and digits, as 'qmesh invite --csv' writes it", wire.ErrMalformed, codeDigits)
	}
	if copy(c.secret[:], data); plainDigits(c.String()) != text {
		return c, fmt.Errorf("%w: the code is mistyped, or is for another log than %s", wire.ErrMalformed, log.Short())
	}
	return c, nil
}

func (c Code) key() wire.PrivateKey {
	return wire.KeyFromSeed(wire.Digest("code/1", [][]byte{c.log[:], c.secret[:]}))
}

// Ticket returns the code's public name.
func (c Code) Ticket() Ticket { return ticketOf(c.key().Public()) }

func ticketOf(code wire.Key) Ticket {
	hash := wire.Digest("ticket/1", code)
	return Ticket(hash[:len(Ticket{})])
}
