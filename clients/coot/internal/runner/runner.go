// Package runner implements the vector runner of vectors.md on the code that the node runs.
package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type object = map[string]any

// byteString is 0x hex, or a list of repeated runs.
type byteString []byte

func (b *byteString) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte("[")) {
		return json.Unmarshal(text, (*types.Bytes)(b))
	}
	var runs []struct {
		Hex    types.Bytes
		Repeat uint32 `json:",string"`
	}
	err := json.Unmarshal(text, &runs)
	*b = byteString{}
	for _, run := range runs {
		*b = append(*b, bytes.Repeat(run.Hex, int(run.Repeat))...)
	}
	return err
}

// number is a decimal string.
type number uint64

func (n *number) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	*n = number(value)
	return err
}

// input has the fields of all kinds.
type input struct {
	readinessInput
	Type                                           string
	Bytes, Config, Message, Signature, Transfer    byteString
	Genesis, Credential, Subject, Handoffs, Record byteString
	Bundle                                         byteString
	GenesisRoot                                    types.Root   `json:"genesis_root"`
	PublicKeys                                     []byteString `json:"public_keys"`
	NowMs                                          number       `json:"now_ms"`
	IncludeState                                   bool         `json:"include_state"`
	NodeKey                                        types.Root   `json:"node_key"`
	NodeCount                                      number       `json:"node_count"`
	MemberCount                                    number       `json:"member_count"`
	LinkMembers                                    []number     `json:"link_members"`
	Slot, Role, Member                             number
	Slots                                          []number
	Blocks                                         []byteString
	Steps                                          []step
	Items                                          []struct {
		PublicKey          byteString `json:"public_key"`
		Message, Signature byteString
	}
}

var errUnsupported = errors.New("unsupported")

func findHandler(kind string) func(*input) (object, error) {
	return map[string]func(*input) (object, error){
		"ssz": runSSZ, "clock": runClock, "ed25519": runEd25519, "bls": runBLS, "transfer": runTransfer,
		"genesis": runGenesis, "proposers": runProposers, "transition": runTransition,
		"credential": reportResult(checkCredential), "record": reportResult(checkRecord), "bundle": runBundle, "fork_choice": runForkChoice,
		"collector": runCollector, "grid": runGrid, "readiness": runReadiness,
	}[kind]
}

// formatResult returns "ok" or the rejection code.
func formatResult(err error) string {
	if err == nil {
		return "ok"
	}
	if code := types.GetCode(err); code != "" {
		return string(code)
	}
	return err.Error()
}

func reportResult(check func(*input) error) func(*input) (object, error) {
	return func(in *input) (object, error) { return object{"result": formatResult(check(in))}, nil }
}

func runCase(kind string, encodedInput json.RawMessage) object {
	handler := findHandler(kind)
	if handler == nil {
		return object{"unsupported": true}
	}
	var in input
	var output object
	err := json.Unmarshal(encodedInput, &in)
	if err == nil {
		output, err = handler(&in)
	}
	if errors.Is(err, errUnsupported) {
		return object{"unsupported": true}
	} else if err != nil {
		return object{"error": formatResult(err)}
	}
	return output
}

// Run answers each case from reader with one line.
func Run(reader io.Reader, writer io.Writer) error {
	decoder, encoder := json.NewDecoder(reader), json.NewEncoder(writer)
	for {
		var request struct {
			Kind  string
			Input json.RawMessage
		}
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read a vector: %w", err)
		}
		if err := encoder.Encode(runCase(request.Kind, request.Input)); err != nil {
			return err
		}
	}
}
