package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/core/access"
)

func TestAnAnswerInSharesIsTheSameJSON(t *testing.T) {
	for _, n := range []int{0, 1, 2, 1000} {
		answer := access.Answer{Target: `"devices":[`, Devices: []*access.Device{}}
		for i := range n {
			answer.Devices = append(answer.Devices, &access.Device{Name: fmt.Sprint("pc-", i), Owner: `],"devices":[<`})
		}
		var got, want strings.Builder
		needed(t, (&app{Env: Env{Stdout: &got}, json: true}).printAccess(answer, nil))
		if needed(t, json.NewEncoder(&want).Encode(answer)); got.String() != want.String() {
			t.Errorf("%d devices give\n%.300s\nand not\n%.300s", n, &got, &want)
		}
	}
}
