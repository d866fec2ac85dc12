// Command qmesh-signer is the admin's tool for a browser, which "qmesh desk" serves.
// packaging/signer.sh builds it. It gives its worker one function:
//
//	qmesh(method, json, snapshot) // returns the JSON of {result} or {error}
package main

import (
	"encoding/json"
	"fmt"
	"syscall/js"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/desk/wallet"
)

// arguments holds those of every method.
type arguments struct {
	Key       wallet.Locked `json:"key"`
	Log       wire.Hash     `json:"log"`
	Lock      wallet.Lock   `json:"lock"`
	Record    []byte        `json:"record"`
	Verified  []wire.Hash   `json:"verified"`
	Taps      []wallet.Tap  `json:"taps"`
	Answering []wire.Key    `json:"answering"`
}

func call(w *wallet.Wallet, method string, a arguments, snapshot js.Value) string {
	switch method {
	case "create":
		key, record, err := wallet.NewKey(a.Log, a.Lock)
		return reply(struct {
			Key    wallet.Locked `json:"key"`
			Record []byte        `json:"record"`
		}{key, record}, err)
	case "load":
		data := make([]byte, snapshot.Length())
		js.CopyBytesToGo(data, snapshot)
		w.Key = a.Key
		return reply(w.Load(data, a.Verified))
	case "sign":
		w.Answering = a.Answering
		return reply(w.Sign(a.Lock, a.Record, a.Taps))
	}
	return reply("", fmt.Errorf("no method %q", method))
}

func reply[T any](result T, err error) string {
	answer := struct {
		Result T      `json:"result"`
		Error  string `json:"error,omitempty"`
	}{Result: result}
	if err != nil {
		answer.Error = wallet.Plainly(err)
	}
	text, _ := json.Marshal(answer) // every result is plain data
	return string(text)
}

func main() {
	var w wallet.Wallet
	js.Global().Set("qmesh", js.FuncOf(func(_ js.Value, args []js.Value) any {
		var a arguments
		if err := json.Unmarshal([]byte(args[1].String()), &a); err != nil {
			return reply("", err)
		}
		return call(&w, args[0].String(), a, args[2])
	}))
	select {}
}
