package inventory

import (
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestWritingCodesKeepsTheRestOfTheFile(t *testing.T) {
	utf16 := func(text string) string {
		out, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return out
	}
	for name, c := range map[string]struct {
		before, after string
		codes         map[int]string
	}{
		"a title, an old code page and no last line end": {
			"The \"big\" one\r\n\r\nname;owner\r\na; Jos\xe9\r\n;\r\nb", "The \"big\" one\r\n\r\nname;owner;code\r\na;Jos\xe9;A\r\n;\r\nb;;B", map[int]string{4: "A", 6: "B"},
		},
		"a mark, and a cell of two lines": {
			"\ufeffname,notes\ra,\"x\ry\"\rb,\"q\"\r", "\ufeffname,notes,code\ra,\"x\ny\",A\rb,\"q\"\r", map[int]string{2: "A"},
		},
		"UTF-16":            {utf16("name\towner\r\na\tJosé\r\n"), utf16("name\towner\tcode\r\na\tJosé\tA\r\n"), map[int]string{2: "A"}},
		"the column exists": {"Code,name\nOLD,a\n,b\n", "Code,name\nOLD,a\nB,b\n", map[int]string{3: "B"}},
		"a repeated header": {"name\na\nname\nb\n", "name,code\na,A\nname,code\nb,B\n", map[int]string{2: "A", 4: "B"}},
		"spaces and quotes": {"name, tags\na, \"x,y\"\n", "name,tags,code\na,\"x,y\",A\n", map[int]string{2: "A"}},
	} {
		if got, err := WithCodes([]byte(c.before), c.codes); string(got) != c.after || err != nil {
			t.Errorf("%s: got %q: %v", name, got, err)
		}
	}
}

func TestOnlyATableForCodesReadsThatColumn(t *testing.T) {
	const text = "name,code,request\na,A,\nb,B,qmesh-request1:x\n,C,\n"
	coded, err := ParseForCodes(text)
	if err != nil || len(coded.Rows) != 2 || coded.Rows[0].Code != "A" || len(coded.Problems) != 1 {
		t.Errorf("for codes: %+v: %v", coded, err)
	}
	plain, err := Parse(text)
	if err != nil || len(plain.Rows) != 1 || plain.Rows[0].Code != "" || len(plain.Ignored) != 1 {
		t.Errorf("for requests: %+v: %v", plain, err)
	}
}
