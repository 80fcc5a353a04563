// Package testchain makes small networks with known keys, and signs their blocks, votes and transfers. Only tests import it.
package testchain

import (
	"encoding/binary"
	"log/slog"
	"math"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// MemberCount is the number of members, and of groups. Account i belongs to member i mod MemberCount.
const MemberCount = 4

// Network is a genesis with its keys and a clock.
type Network struct {
	*transition.Processor
	Clock   *clock.Manual
	Genesis *Tip
	t       testing.TB
}

// Tip is a block with its post-state.
type Tip struct {
	*types.Block
	State *state.State
}

// GetKey returns the Ed25519 key with a number. Account i starts with key i, and member i has key 2^32 + i.
func GetKey(number uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.LittleEndian.AppendUint64(make([]byte, 24), number))
}

// GetPublicKey returns the public half of GetKey.
func GetPublicKey(number uint64) types.EdKey { return types.EdKey(GetKey(number)[32:]) }

func getGroupKey(groupID uint64) bls.SecretKey { return bls.NewSecretKey([]byte{1, byte(groupID)}) }

// UseVersion3 is an option of New. It allows 16 segments in a slot.
func UseVersion3(genesis *types.Genesis) {
	genesis.Shape, genesis.ProtocolVersion, genesis.SegmentIntervalMs = types.ShapeLedger, types.Version3, 375
}

// AddGroups returns an option of New that gives member 0 groupCount further groups.
func AddGroups(groupCount int) func(*types.Genesis) {
	return func(genesis *types.Genesis) {
		for range groupCount {
			key := getGroupKey(uint64(len(genesis.Groups))).GetPublicKey().Bytes()
			genesis.Groups = append(genesis.Groups, types.GenesisGroup{PublicKey: key, ValidatorCount: 1})
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: key, Stake: 1})
		}
	}
}

// New returns a version 2 network with 8-slot epochs that finalizes every block, unless options change that.
func New(t testing.TB, accountCount, maxTransfersPerBlock uint64, options ...func(*types.Genesis)) *Network {
	genesis := &types.Genesis{Shape: types.ShapeExtended, ProtocolVersion: types.Version2, Config: types.Config{
		GenesisTime: 1_800_000_000, SlotDurationMs: 6000, SlotsPerEpoch: 8, SlotsPerCheckpoint: 1, MaxTransfersPerBlock: maxTransfersPerBlock, VoteSubnetCount: 2,
	}}
	for member := range uint64(MemberCount) {
		key := getGroupKey(member).GetPublicKey().Bytes()
		genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: GetPublicKey(1<<32 + member)})
		genesis.Groups = append(genesis.Groups, types.GenesisGroup{Member: member, PublicKey: key, ValidatorCount: 1})
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: key, Stake: 1})
	}
	for index := range accountCount {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: GetPublicKey(index), Balance: 1_000_000, Member: index % MemberCount})
	}
	for _, option := range options {
		option(genesis)
	}
	genesisState, block, err := state.NewGenesis(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return &Network{transition.NewProcessor(types.NewNetwork(genesis.Config, block.Root)),
		clock.NewManual(genesis.Config.GetSlotStart(0)), &Tip{block, genesisState}, t}
}

// OpenChain opens a chain on a store, which it initializes if it is empty. The chain has its own signature caches.
func (n *Network) OpenChain(store chain.Store, options chain.Options) *chain.Chain {
	n.t.Helper()
	if chain.ReadOrigin(store) == nil {
		chain.InitializeStore(store, n.Config, &n.Genesis.Header, n.Genesis.State)
	}
	options.Store, options.Clock, options.Logger = store, n.Clock, slog.New(slog.DiscardHandler)
	options.LoadGenesis = func() (*state.State, error) { return n.Genesis.State, nil }
	if options.Processor == nil {
		options.Processor = transition.NewProcessor(n.Network)
	}
	opened, err := chain.Open(options)
	if err != nil {
		n.t.Fatal(err)
	}
	return opened
}

// ExtendChain returns a signed child of parent, and moves the clock up to its slot. Invalid items of body are left out.
func (n *Network) ExtendChain(parent *Tip, slot uint64, body types.BlockBody) *Tip {
	return n.ExtendAt(parent, parent.State.GetUpgrade().GetInitialPosition(slot), body)
}

// ExtendSegment returns the next segment of the parent's view, which has the parent's certificate.
func (n *Network) ExtendSegment(parent *Tip, transfers ...types.SignedTransfer) *Tip {
	body := types.BlockBody{Certificates: []types.Certificate{n.CertifyBlock(parent)}, Transfers: transfers}
	return n.ExtendAt(parent, parent.Header.Position.GetSuccessor(), body)
}

// ExtendAt is ExtendChain for any position.
func (n *Network) ExtendAt(parent *Tip, position types.Position, body types.BlockBody) *Tip {
	if start := n.GetSlotStart(int64(position.GetSlot())); start.After(n.Clock.Now()) {
		n.Clock.Set(start)
	}
	transfers := types.HashedTransfers{Transfers: body.Transfers, Hashes: types.HashTransfers(body.Transfers)}
	block, post := n.BuildBlock(&parent.Header, parent.State, position, &transition.Candidates{Body: body, Transfers: []types.HashedTransfers{transfers}})
	return &Tip{block.WithSignature(n.signAsGroup(block.Header.Proposer, n.GetHeaderSigningRoot(&block.Header)).Bytes()), post}
}

// ExtendCertified is ExtendChain at the next slot with a certificate of parent, which finalizes what parent has justified.
func (n *Network) ExtendCertified(parent *Tip, transfers ...types.SignedTransfer) *Tip {
	body := types.BlockBody{Transfers: transfers}
	if parent.Header.Height > 0 {
		body.Certificates = []types.Certificate{n.CertifyBlock(parent)}
	}
	return n.ExtendChain(parent, parent.Header.GetSlot()+1, body)
}

// CertifyBlock returns a block's certificate with the commit votes of all groups.
func (n *Network) CertifyBlock(block *Tip) types.Certificate {
	return n.SignCertificate(block.State.GetVoteData(block.Root), 0, 1, 2, 3)
}

// FinalizeBlock returns a block's proof, in the form in which the grid delivers it.
func (n *Network) FinalizeBlock(block *Tip) types.Certificate {
	data := block.State.GetVoteData(block.Root)
	return n.SignCertificate(data.GetFinalizeData(), 0, 1, 2, 3)
}

// SignCertificate returns the commit votes of some groups of the genesis set.
func (n *Network) SignCertificate(data types.VoteData, groupIDs ...uint64) types.Certificate {
	committee := n.Genesis.State.Committee
	certificate := types.Certificate{Data: data, Commit: committee.NewEmptyAggregate(), Plain: committee.NewEmptyAggregate()}
	var sum bls.Signature
	for _, groupID := range groupIDs {
		certificate.Commit.Bits.Set(int(groupID))
		sum.Add(n.signAsGroup(groupID, n.GetVoteSigningRoot(&types.Vote{Data: data, Commit: true})))
	}
	certificate.Commit.Signature = sum.Bytes()
	return certificate
}

func (n *Network) signAsGroup(groupID uint64, signingRoot types.Root) *bls.Signature {
	return getGroupKey(groupID).Sign(bls.HashMessage(signingRoot[:]))
}

// SignVote returns a group's commit vote for a block.
func (n *Network) SignVote(groupID uint64, block *Tip) *types.SignedVote {
	vote := types.Vote{Data: block.State.GetVoteData(block.Root), Commit: true}
	return &types.SignedVote{Vote: vote, GroupID: groupID, Signature: n.signAsGroup(groupID, n.GetVoteSigningRoot(&vote)).Bytes()}
}

// SignRoute signs a route as its group.
func (n *Network) SignRoute(route types.Route) *types.SignedRoute {
	return &types.SignedRoute{Route: route, Signature: n.signAsGroup(route.GroupID, n.Domains.Route.GetSigningRoot(types.ComputeRoot(&route))).Bytes()}
}

// ImportBlocks imports blocks and fails the test on an error.
func (n *Network) ImportBlocks(target *chain.Chain, blocks ...*Tip) {
	n.t.Helper()
	for _, block := range blocks {
		if err := target.ImportBlock(block.Block); err != nil {
			n.t.Fatalf("import slot=%d: %v", block.Header.Position, err)
		}
	}
}

// Sender signs consecutive transfers of one account. A copy signs a competing branch.
type Sender struct {
	network *Network
	Key     ed25519.PrivateKey
	next    types.Transfer
}

// NewSender starts at nonce 0.
func (n *Network) NewSender(index uint64) *Sender {
	return &Sender{n, GetKey(index), types.Transfer{SenderWord: index, ExpirySlot: types.MaxSlot}}
}

// SignPayment is Sign with a reference, a writer and a checked height.
func (s *Sender) SignPayment(recipient, amount uint64, reference types.Reference, writer, checkedHeight uint64) types.SignedTransfer {
	plain := s.next
	s.next.SenderWord, s.next.Reference = writer<<32|plain.SenderWord, reference
	signed := s.SignTransfer(checkedHeight<<32|recipient, amount)
	s.next.SenderWord, s.next.Reference = plain.SenderWord, plain.Reference
	return signed
}

// SignTransfer returns the next transfer.
func (s *Sender) SignTransfer(recipient, amount uint64) types.SignedTransfer {
	signed := types.SignedTransfer{Transfer: s.next}
	signed.Transfer.RecipientWord, signed.Transfer.Amount = recipient, amount
	hash := GetID(signed).Hash
	signingRoot := s.network.Domains.Transfer.GetSigningRoot(hash)
	signed.Signature = types.EdSignature(ed25519.Sign(s.Key, signingRoot[:]))
	s.next.Nonce, s.next.PreviousHash = s.next.Nonce+1, hash.GetPrefix()
	return signed
}

// GetID returns a transfer's id.
func GetID(signed types.SignedTransfer) types.TransferID {
	return types.TransferID{Sender: signed.Transfer.GetSender(), Nonce: signed.Transfer.Nonce, Hash: types.ComputeRoot(&signed.Transfer)}
}

// SignKeyRotation returns the owner's first operation, which gives an account the key with that number.
func (n *Network) SignKeyRotation(account, keyNumber uint64) types.SignedOperation {
	member := account % MemberCount
	operation := types.Operation{
		Kind: types.KindRotateAccountKey, Member: member, ExpirySlot: types.MaxSlot,
		Payload: types.Encode(&types.KeyRotation{Index: account, PublicKey: GetPublicKey(keyNumber)}),
	}
	signingRoot := n.Domains.Operation.GetSigningRoot(types.ComputeRoot(&operation))
	return types.SignedOperation{Operation: operation,
		Approvals: []types.Approval{{Member: member, Signature: types.EdSignature(ed25519.Sign(GetKey(1<<32+member), signingRoot[:]))}}}
}

// SignCredential returns a credential that never expires, signed by the key with that number.
func (n *Network) SignCredential(credential types.Credential, keyNumber uint64) types.SignedCredential {
	credential.ExpiryTime = math.MaxInt64
	signingRoot := n.Domains.Credential.GetSigningRoot(types.ComputeRoot(&credential))
	return types.SignedCredential{Credential: credential, Signature: types.EdSignature(ed25519.Sign(GetKey(keyNumber), signingRoot[:]))}
}
