package vectors

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// Input is the input of one kind of case. Run panics if it breaks a
// precondition of spec/vectors.md, such as that the genesis is valid.
type Input interface {
	Kind() string
	// Run returns the expected output, and adds each rule that rejected something to failures.
	Run(failures *Failures) Object
}

// Object is a JSON object of an output.
type Object map[string]any

// Failures lists rule ids without repetition.
type Failures []string

// Add records the rule of err and returns its code, or "ok" if err is nil.
func (f *Failures) Add(err error) string {
	if err == nil {
		return "ok"
	}
	id, code := rule.Identify(err)
	if id == "" {
		panic(err)
	}
	f.addRule(id)
	return string(code)
}

func (f *Failures) addRule(id string) {
	if !slices.Contains(*f, id) {
		*f = append(*f, id)
	}
}

// DecodeInput returns the input of c.
func (c Case) DecodeInput() (Input, error) {
	for _, input := range []Input{
		&SSZ{}, &Clock{}, &Ed25519{}, &BLS{}, &Transfer{}, &Genesis{}, &Proposers{},
		&Transition{}, &Credential{}, &Record{}, &Bundle{}, &ForkChoice{}, &Collector{}, &Grid{}, &Receipt{}, &Readiness{},
	} {
		if input.Kind() == c.Kind {
			return input, json.Unmarshal(c.Input, input)
		}
	}
	return nil, fmt.Errorf("kind=%q is unknown", c.Kind)
}

func decodeValue(data Bytes, pointer any) error {
	if err := ssz.UnmarshalAny(data, pointer); err != nil {
		return rule.Errorf("SSZ-2", rule.Malformed, "%v", err)
	}
	return nil
}

func requireNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("vector precondition: %w", err))
	}
}

func hashEncoding(value any) types.Root { return sha256.Sum256(ssz.MarshalUnchecked(value)) }

func decodeGenesis(data Bytes) (consensus.Chain, consensus.Snapshot, error) {
	var genesis types.Genesis
	if err := decodeValue(data, &genesis); err != nil {
		return consensus.Chain{}, consensus.Snapshot{}, err
	}
	return consensus.BuildGenesis(&genesis)
}

func requireGenesis(data Bytes) (consensus.Chain, consensus.Snapshot) {
	chain, origin, err := decodeGenesis(data)
	requireNoError(err)
	return chain, origin
}

func requireChain(genesis Bytes, blocks []Bytes) (consensus.Chain, consensus.Snapshot) {
	chain, head := requireGenesis(genesis)
	for _, block := range blocks {
		var err error
		head, err = applyEncodedBlock(chain, head, block)
		requireNoError(err)
	}
	return chain, head
}

func requireVerifier(genesis Bytes) *proofs.Verifier {
	chain, origin := requireGenesis(genesis)
	return proofs.NewVerifier(chain, origin.State.Core.Sets.Active)
}

func applyEncodedBlock(chain consensus.Chain, parent consensus.Snapshot, data Bytes) (consensus.Snapshot, error) {
	var block types.SignedBlock
	if err := decodeValue(data, &block); err != nil {
		return consensus.Snapshot{}, err
	}
	return transition.ApplyBlock(chain, parent, &block)
}

// SSZ is the input of the kind ssz.
type SSZ struct {
	Type  string `json:"type"`
	Bytes Bytes  `json:"bytes"`
}

// Kind implements Input.
func (SSZ) Kind() string { return "ssz" }

// Run implements Input.
func (in SSZ) Run(failures *Failures) Object {
	value := types.NewContainer(in.Type)
	if err := decodeValue(in.Bytes, value); err != nil {
		return Object{"error": failures.Add(err)}
	}
	return Object{"root": ssz.HashTreeRoot(value), "sha256": hashEncoding(value)}
}

// Clock is the input of the kind clock.
type Clock struct {
	Config Bytes `json:"config"`
	NowMs  Uint  `json:"now_ms"`
	Slot   Uint  `json:"slot"`
}

// Kind implements Input.
func (Clock) Kind() string { return "clock" }

// Run implements Input.
func (in Clock) Run(failures *Failures) Object {
	var config types.Config
	requireNoError(decodeValue(in.Config, &config))
	slot, nowMs := uint64(in.Slot), int64(in.NowMs)
	if config.IsFutureSlot(slot, nowMs) {
		failures.addRule("CLOCK-2")
	}
	return Object{
		"clock_slot":    strconv.FormatInt(config.SlotAt(nowMs), 10),
		"is_future":     config.IsFutureSlot(slot, nowMs),
		"epoch":         Uint(config.Epoch(slot)),
		"boundary":      Uint(config.Boundary(slot)),
		"slot_start_ms": Uint(config.SlotStartMs(slot)),
	}
}

// Ed25519Item is one signature of the kind ed25519.
type Ed25519Item struct {
	PublicKey types.EdKey       `json:"public_key"`
	Message   types.Root        `json:"message"`
	Signature types.EdSignature `json:"signature"`
}

// Ed25519 is the input of the kind ed25519.
type Ed25519 struct {
	Items []Ed25519Item `json:"items"`
}

// Kind implements Input.
func (Ed25519) Kind() string { return "ed25519" }

// Run implements Input.
func (in Ed25519) Run(failures *Failures) Object {
	valid := make([]bool, len(in.Items))
	for index, item := range in.Items {
		valid[index] = ed25519.Verify(item.PublicKey, item.Message[:], item.Signature)
		if !valid[index] {
			failures.addRule("CRYPTO-ED-1")
		}
	}
	return Object{"valid": valid}
}

// BLS is the input of the kind bls.
type BLS struct {
	PublicKeys []types.BLSKey     `json:"public_keys"`
	Message    types.Root         `json:"message"`
	Signature  types.BLSSignature `json:"signature"`
}

// Kind implements Input.
func (BLS) Kind() string { return "bls" }

// Run implements Input.
func (in BLS) Run(failures *Failures) Object {
	valid := bls.VerifyAggregate(in.PublicKeys, in.Message[:], in.Signature)
	if !valid {
		failures.addRule("CRYPTO-BLS-1")
	}
	return Object{"valid": valid}
}

// Transfer is the input of the kind transfer.
type Transfer struct {
	GenesisRoot types.Root `json:"genesis_root"`
	Transfer    Bytes      `json:"transfer"`
}

// Kind implements Input.
func (Transfer) Kind() string { return "transfer" }

// Run implements Input.
func (in Transfer) Run(*Failures) Object {
	var transfer types.Transfer
	requireNoError(decodeValue(in.Transfer, &transfer))
	return Object{"id": transfer.ID(), "signing_root": types.ComputeSigningRoot(transfer, in.GenesisRoot)}
}

// Genesis is the input of the kind genesis.
type Genesis struct {
	Genesis Bytes `json:"genesis"`
}

// Kind implements Input.
func (Genesis) Kind() string { return "genesis" }

// Run implements Input.
func (in Genesis) Run(failures *Failures) Object {
	chain, origin, err := decodeGenesis(in.Genesis)
	if err != nil {
		return Object{"error": failures.Add(err)}
	}
	return Object{"genesis_root": chain.GenesisRoot, "state_root": origin.Block.Header.StateRoot, "state_sha256": hashEncoding(origin.State)}
}

// Proposers is the input of the kind proposers.
type Proposers struct {
	Genesis Bytes   `json:"genesis"`
	Blocks  []Bytes `json:"blocks"`
	Slots   []Uint  `json:"slots"`
}

// Kind implements Input.
func (Proposers) Kind() string { return "proposers" }

// Run implements Input.
func (in Proposers) Run(*Failures) Object {
	chain, head := requireChain(in.Genesis, in.Blocks)
	proposers, possible := make([]Uint, len(in.Slots)), make([][]Uint, len(in.Slots))
	for index, slot := range in.Slots {
		proposers[index] = Uint(chain.GetProposer(&head.State.Core, uint64(slot)))
		possible[index] = ConvertUints(chain.GetPossibleProposers(&head.State.Core, uint64(slot)))
		slices.Sort(possible[index])
	}
	return Object{"proposers": proposers, "possible_proposers": possible}
}

// Credential is the input of the kind credential.
type Credential struct {
	Genesis    Bytes      `json:"genesis"`
	Blocks     []Bytes    `json:"blocks"`
	Credential Bytes      `json:"credential"`
	Role       Uint       `json:"role"`
	Subject    types.Root `json:"subject"`
	NowMs      Uint       `json:"now_ms"`
}

// Kind implements Input.
func (Credential) Kind() string { return "credential" }

// Run implements Input.
func (in Credential) Run(failures *Failures) Object {
	chain, head := requireChain(in.Genesis, in.Blocks)
	var signed types.SignedCredential
	err := decodeValue(in.Credential, &signed)
	if err == nil {
		err = credential.Verify(signed, credential.Holder{Role: uint8(in.Role), Subject: in.Subject}, uint64(in.NowMs), &head.State.Core, chain.GenesisRoot)
	}
	return Object{"result": failures.Add(err)}
}

// Record is the input of the kind record.
type Record struct {
	Genesis  Bytes `json:"genesis"`
	Handoffs Bytes `json:"handoffs"`
	Record   Bytes `json:"record"`
}

// Kind implements Input.
func (Record) Kind() string { return "record" }

// Run implements Input.
func (in Record) Run(failures *Failures) Object {
	var handoffs types.Handoffs
	var record types.FinalizedRecord
	err := decodeValue(in.Handoffs, &handoffs)
	if err == nil {
		err = decodeValue(in.Record, &record)
	}
	if err == nil {
		err = requireVerifier(in.Genesis).VerifyFromGenesis(handoffs, &record)
	}
	return Object{"result": failures.Add(err)}
}

// Bundle is the input of the kind bundle.
type Bundle struct {
	Genesis Bytes `json:"genesis"`
	Bundle  Bytes `json:"bundle"`
}

// Kind implements Input.
func (Bundle) Kind() string { return "bundle" }

// Run implements Input.
func (in Bundle) Run(failures *Failures) Object {
	var bundle types.CheckpointBundle
	if err := decodeValue(in.Bundle, &bundle); err != nil {
		return Object{"error": failures.Add(err)}
	}
	anchor, err := requireVerifier(in.Genesis).VerifyCheckpoint(&bundle)
	if err != nil {
		return Object{"error": failures.Add(err)}
	}
	return Object{"state_root": ssz.HashTreeRoot(anchor.State), "state_sha256": hashEncoding(anchor.State)}
}

// Receipt is the input of the kind receipt.
type Receipt struct {
	Genesis Bytes `json:"genesis"`
	Receipt Bytes `json:"receipt"`
}

// Kind implements Input.
func (Receipt) Kind() string { return "receipt" }

// Run implements Input.
func (in Receipt) Run(failures *Failures) Object {
	var receipt types.Receipt
	if err := decodeValue(in.Receipt, &receipt); err != nil {
		return Object{"error": failures.Add(err)}
	}
	outcome, err := requireVerifier(in.Genesis).VerifyReceipt(&receipt)
	if err != nil {
		return Object{"error": failures.Add(err)}
	}
	return Object{"id": receipt.Transfer.Transfer.ID(), "result": Uint(outcome.Result), "block_slot": Uint(outcome.Header.Position.GetSlot())}
}

// GetNodeContainerNames returns the types that the kind ssz may name. Nodes do not handle receipts.
func GetNodeContainerNames() []string {
	// The frames of GRID-CLOCK-1 and SERVE-14 are never hashed, and conformance cases test their encoding.
	excluded := []string{"Receipt", "AncestorLink", "SignerClock", "ClockSurvey", "Reachability", "GroupClock", "GroupClocks"}
	return slices.DeleteFunc(types.GetContainerNames(), func(name string) bool { return slices.Contains(excluded, name) })
}
