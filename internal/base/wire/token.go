package wire

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
)

// MaxToken bounds the length of a token. It has room for the longest list of keys that a removal may name.
const MaxToken = 8 << 20

// Token returns v as one line for people to copy: a prefix that names its kind
// and version, a colon, and unpadded base64url with a checksum.
func Token[T any](prefix string, v T) string {
	data := Encode(v)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return prefix + ":" + base64.RawURLEncoding.EncodeToString(data)
}

// TrimToken returns the start of some base64url digits that is a token's body, or all of them if none is.
func TrimToken(digits string) string {
	data, _ := base64.RawURLEncoding.DecodeString(digits + "AAA"[:-len(digits)&3])
	var sum uint32
	for n := 1; n+crc32.Size <= len(digits)*6/8 && n+crc32.Size <= len(data); n++ {
		sum = crc32.Update(sum, crc32.IEEETable, data[n-1:n])
		if binary.BigEndian.Uint32(data[n:]) == sum {
			return base64.RawURLEncoding.EncodeToString(data[:n+crc32.Size])
		}
	}
	return digits
}

// ParseToken is the inverse of Token. It ignores the white space that mail and
// text messages put into long lines.
func ParseToken[T any](prefix, text string) (v T, err error) {
	err = parseToken(prefix, text, &v)
	return v, err
}

func parseToken(prefix, text string, v any) error {
	if len(text) > MaxToken {
		return fmt.Errorf("%w: longer than %d bytes", ErrOversized, MaxToken)
	}
	text = strings.Join(strings.Fields(text), "")
	body, ok := strings.CutPrefix(text, prefix+":")
	if !ok {
		return fmt.Errorf("%w: want a line that starts with %q, not %.24q", ErrMalformed, prefix+":", text)
	}
	data, intact := TokenData(body)
	if !intact {
		return fmt.Errorf("%w: the %s line was cut short or mistyped; copy all of it again", ErrTruncated, prefix)
	}
	return decode(data, v)
}

// TokenData returns what follows a token's colon, if its checksum is right.
func TokenData(body string) (_ []byte, intact bool) {
	data, err := base64.RawURLEncoding.DecodeString(body)
	n := len(data) - crc32.Size
	if err != nil || n < 0 || binary.BigEndian.Uint32(data[n:]) != crc32.ChecksumIEEE(data[:n]) {
		return nil, false
	}
	return data[:n], true
}
