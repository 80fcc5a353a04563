// Package vectors implements the vector runner of vectors.md on the code that the node runs.
package vectors

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxLineBytes = 32 << 20

type object = map[string]any

var errUnsupported = errors.New("unsupported kind or type")

// inputBytes is hex text or a list of repeated runs.
type inputBytes []byte

func (b *inputBytes) UnmarshalJSON(data []byte) error {
	if !bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, (*jsontext.Bytes)(b))
	}
	var runs []struct {
		Hex    jsontext.Bytes
		Repeat jsontext.Uint
	}
	if err := json.Unmarshal(data, &runs); err != nil {
		return err
	}
	*b = inputBytes{}
	for _, run := range runs {
		if run.Repeat > 1<<31 || uint64(len(*b))+uint64(len(run.Hex))*uint64(run.Repeat) > 1<<31 {
			return fmt.Errorf("run with repeat=%d, expected at most 2 GiB in all", run.Repeat)
		}
		*b = append(*b, bytes.Repeat(run.Hex, int(run.Repeat))...)
	}
	return nil
}

// input has the keys of all kinds.
type input struct {
	readinessInput
	Type                                         string
	Bytes, Config, Genesis, Transfer, Credential inputBytes
	Subject, Handoffs, Record, Bundle            inputBytes
	Message, Signature                           inputBytes
	GenesisRoot                                  inputBytes   `json:"genesis_root"`
	PublicKeys                                   []inputBytes `json:"public_keys"`
	Blocks                                       []inputBytes
	NowMs                                        jsontext.Uint `json:"now_ms"`
	Slot, Role, Member                           jsontext.Uint
	NodeKey                                      inputBytes      `json:"node_key"`
	NodeCount                                    jsontext.Uint   `json:"node_count"`
	MemberCount                                  jsontext.Uint   `json:"member_count"`
	LinkMembers                                  []jsontext.Uint `json:"link_members"`
	Slots                                        []jsontext.Uint
	IncludeState                                 bool `json:"include_state"`
	Steps                                        []step
	Items                                        []struct {
		PublicKey          inputBytes `json:"public_key"`
		Message, Signature inputBytes
	}
}

var handlers = map[string]func(*input) (object, error){
	"ssz": runSSZ, "clock": runClock, "ed25519": runEd25519, "bls": runBLS, "transfer": runTransfer, "genesis": runGenesis,
	"proposers": runProposers, "transition": runTransition, "credential": runCredential, "record": runRecord,
	"bundle": runBundle, "fork_choice": runForkChoice, "collector": runCollector, "grid": runGrid, "readiness": runReadiness,
}

// RunCase returns the output for one line of input.
func RunCase(line []byte) (any, error) {
	var envelope struct {
		Kind  string
		Input json.RawMessage
	}
	if err := json.Unmarshal(line, &envelope); err != nil {
		return nil, fmt.Errorf("parse the case: %w", err)
	}
	handler := handlers[envelope.Kind]
	if handler == nil {
		return object{"unsupported": true}, nil
	}
	var parsed input
	if err := json.Unmarshal(envelope.Input, &parsed); err != nil {
		return nil, fmt.Errorf("parse the input of kind=%s: %w", envelope.Kind, err)
	}
	output, err := handler(&parsed)
	switch {
	case errors.Is(err, errUnsupported):
		return object{"unsupported": true}, nil
	case types.IsFatal(err):
		return nil, err
	case envelope.Kind == "record" || envelope.Kind == "credential":
		return object{"result": formatResult(err)}, nil
	case err != nil:
		return object{"error": types.GetCode(err)}, nil
	}
	return output, nil
}

func formatResult(err error) string {
	if err == nil {
		return "ok"
	}
	return string(types.GetCode(err))
}

// Run answers each line of reader with one line on writer.
func Run(reader io.Reader, writer io.Writer) error {
	scanner, encoder := bufio.NewScanner(reader), json.NewEncoder(writer)
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		output, err := RunCase(scanner.Bytes())
		if err != nil {
			return err
		}
		if err := encoder.Encode(output); err != nil {
			return err
		}
	}
	return scanner.Err()
}
