// Package testchain builds correctly signed chains for tests and benchmarks.
package testchain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Sizes of every test network. Each member has one group.
const (
	MemberCount    = 4
	InitialBalance = 1_000_000
)

// Check fails the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls isMet, and fails the test if it is still false after a minute.
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for start := time.Now(); !isMet(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// Builder extends one branch.
type Builder struct {
	Verifier *committee.Verifier
	State    *state.State
	Block    *types.SignedBlock

	t       testing.TB
	genesis *types.Genesis
	keys    map[types.EdKey]ed25519.PrivateKey
	groups  []*blst.SecretKey
}

func deriveKey(name string) (types.EdKey, ed25519.PrivateKey) {
	secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name))
	return types.EdKey(secret[ed25519.SeedSize:]), secret
}

func deriveGroupSecret(groupID int) *blst.SecretKey {
	return blst.KeyGen(fmt.Appendf(nil, "group %32d", groupID))
}

// NewKey returns the key that name determines.
func (b *Builder) NewKey(name string) types.EdKey {
	key, secret := deriveKey(name)
	b.keys[key] = secret
	return key
}

// UseGroups returns an edit for New that assigns groupCount equal groups to memberCount members in rotation.
func UseGroups(groupCount, memberCount int) func(*types.Genesis) {
	return func(genesis *types.Genesis) {
		genesis.Members, genesis.Groups, genesis.Validators = nil, nil, nil
		for member := range memberCount {
			key, _ := deriveKey(fmt.Sprint("member ", member))
			genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: key})
		}
		for groupID := range groupCount {
			key := types.BLSKey(new(bls.PublicKey).From(deriveGroupSecret(groupID)).Compress())
			genesis.Groups = append(genesis.Groups, types.GenesisGroup{Member: uint64(groupID % memberCount), PublicKey: key, ValidatorCount: 1})
			genesis.Validators = append(genesis.Validators, types.GenesisValidator{PublicKey: key, Stake: 1})
		}
	}
}

// New returns a builder at the genesis of a network with 8-slot epochs, of version 1 unless edits change that.
func New(t testing.TB, accountCount int, slotsPerCheckpoint, maxTransfers uint64, edits ...func(*types.Genesis)) *Builder {
	b := &Builder{t: t, keys: map[types.EdKey]ed25519.PrivateKey{}, genesis: &types.Genesis{Config: types.Config{
		GenesisTime: 1000, SlotDurationMs: 1000, SlotsPerEpoch: 8, SlotsPerCheckpoint: slotsPerCheckpoint,
		MaxTransfersPerBlock: maxTransfers, VoteSubnetCount: 2, IsDevelopment: true,
	}}}
	UseGroups(MemberCount, MemberCount)(b.genesis)
	b.addAccounts(accountCount)
	for _, edit := range edits {
		edit(b.genesis)
	}
	for member := range b.genesis.Members {
		b.NewKey(fmt.Sprint("member ", member))
	}
	for groupID := range b.genesis.Groups {
		b.groups = append(b.groups, deriveGroupSecret(groupID))
	}
	b.State, b.Block = b.BuildGenesis()
	b.Verifier = committee.NewVerifier(types.NewNetwork(b.genesis.Config, b.Block.Header.ComputeRoot()))
	return b
}

func (b *Builder) addAccounts(count int) {
	for index := range uint64(count) {
		account := types.GenesisAccount{PublicKey: b.NewKey(fmt.Sprint(index)), Balance: InitialBalance, Member: index % MemberCount}
		b.genesis.Accounts = append(b.genesis.Accounts, ssz.Encode(&account)...)
	}
}

// UseVersion2 is an edit for New.
func UseVersion2(genesis *types.Genesis) { genesis.IsExtended, genesis.ProtocolVersion = true, 2 }

// UseVersion3 is an edit for New. It allows 8 segments in a slot.
func UseVersion3(genesis *types.Genesis) {
	genesis.IsExtended, genesis.ProtocolVersion = true, 3
	genesis.HasLedgers, genesis.SegmentIntervalMs = true, genesis.Config.SlotDurationMs/8
}

// BuildGenesis returns a new copy of the genesis state and block.
func (b *Builder) BuildGenesis() (*state.State, *types.SignedBlock) {
	genesisState, block, err := state.BuildGenesis(b.genesis)
	Check(b.t, err)
	return genesisState, block
}

// Fork returns an independent builder at the same block.
func (b *Builder) Fork() *Builder {
	forked := *b
	forked.State = b.State.Clone()
	return &forked
}

func (b *Builder) signAsGroup(groupID uint64, domain types.Domain, pointer any) *bls.Signature {
	root := domain.ComputeSigningRoot(pointer)
	return new(bls.Signature).Sign(b.groups[groupID], root[:], []byte(bls.SignatureTag))
}

func (b *Builder) newVote(commit bool) types.Vote {
	header := &b.Block.Header
	data := types.VoteData{Position: header.Position, BlockRoot: header.ComputeRoot(), Source: b.State.Core.Justified, SetsRoot: header.SetsRoot}
	return types.Vote{Data: data, Commit: commit}
}

// SignVote returns a group's vote for the latest block.
func (b *Builder) SignVote(groupID uint64, commit bool) *types.SignedVote {
	vote := b.newVote(commit)
	return &types.SignedVote{Vote: vote, GroupID: groupID, Signature: types.BLSSignature(b.signAsGroup(groupID, b.Verifier.VoteDomain, &vote).Compress())}
}

// CertifyBlock returns the commit votes of the whole committee for the latest block.
func (b *Builder) CertifyBlock() []types.Certificate { return b.sumVotes(true, false) }

// CertifyWithoutCommit is Certify with votes that prove no finality.
func (b *Builder) CertifyWithoutCommit() []types.Certificate { return b.sumVotes(false, false) }

// ProveFinality returns the certificate of the latest block's finalize round.
func (b *Builder) ProveFinality() *types.Certificate { return &b.sumVotes(true, true)[0] }

func (b *Builder) sumVotes(commit, isFinalize bool) []types.Certificate {
	if b.Block.Header.Height == 0 {
		return nil
	}
	vote := b.newVote(commit)
	if isFinalize {
		vote.Data = vote.Data.ToFinalize()
	}
	return []types.Certificate{b.SumVotes(vote, func(*types.SetEntry) bool { return true })}
}

// SumVotes returns the certificate of vote by the committee's entries for which isSigner is true.
func (b *Builder) SumVotes(vote types.Vote, isSigner func(*types.SetEntry) bool) types.Certificate {
	voters := b.State.GetCommittee()
	certificate := types.Certificate{Data: vote.Data, Commit: voters.NewEmptyAggregate(), Plain: voters.NewEmptyAggregate()}
	secretSum := new(blst.SecretKey)
	for index, entry := range voters.Entries {
		if isSigner(&entry) {
			secretSum.AddAssign(b.groups[entry.GroupID])
			certificate.Commit.Bits.Set(index)
		}
	}
	root := b.Verifier.VoteDomain.ComputeSigningRoot(&vote)
	certificate.Commit.Signature = types.BLSSignature(new(bls.Signature).Sign(secretSum, root[:], []byte(bls.SignatureTag)).Compress())
	if !vote.Commit {
		certificate.Commit, certificate.Plain = certificate.Plain, certificate.Commit
	}
	return certificate
}

// SignTransfer signs with the sender's current key.
func (b *Builder) SignTransfer(transfer types.Transfer) *types.TransferRecord {
	root := b.Verifier.TransferDomain.ComputeSigningRoot(&transfer)
	signature := ed25519.Sign(b.keys[*b.State.GetAccount(transfer.Sender).GetKey()], root[:])
	return (*types.TransferRecord)(ssz.Encode(&types.SignedTransfer{Transfer: transfer, Signature: types.EdSignature(signature)}))
}

// SignSequence returns one transfer for each of senders, continuing the current accounts. Amounts
// and recipients are random, so some transfers are unfunded, expired or have no recipient.
func (b *Builder) SignSequence(random *rand.Rand, senders ...uint64) (transfers types.Transfers) {
	latest := map[uint64]*types.TransferRecord{}
	for _, sender := range senders {
		account := b.State.GetAccount(sender)
		transfer := types.Transfer{
			Sender: sender, Recipient: random.Uint64N(b.State.GetAccountCount()), Amount: random.Uint64N(InitialBalance >> random.IntN(20)),
			Nonce: account.GetNonce(), PreviousHash: account.GetPreviousHash(), ExpirySlot: types.MaxSlot * min(1, random.Uint64N(50)),
		}
		if previous := latest[sender]; previous != nil {
			hash := previous.ComputeHash()
			transfer.Nonce, transfer.PreviousHash = previous.GetNonce()+1, [8]byte(hash[:])
		}
		latest[sender] = b.SignTransfer(transfer)
		transfers = append(transfers, latest[sender][:]...)
	}
	return transfers
}

// DrawSenders returns count Zipf(1.1)-distributed accounts.
func (b *Builder) DrawSenders(random *rand.Rand, count int) []uint64 {
	zipf, senders := rand.NewZipf(random, 1.1, 1, uint64(b.genesis.Accounts.Len()-1)), make([]uint64, count)
	for index := range senders {
		senders[index] = zipf.Uint64()
	}
	return senders
}

// SignOperation returns an operation with its next nonce and the approvals that its kind needs.
func (b *Builder) SignOperation(kind uint8, member uint64, payload any) types.SignedOperation {
	signed := types.SignedOperation{Operation: types.Operation{Kind: kind, Member: member, ExpirySlot: types.MaxSlot, Payload: ssz.Encode(payload)}}
	var err error
	signed.Operation.Nonce, err = state.GetOperationNonce(&b.State.Core, &signed.Operation)
	Check(b.t, err)
	root := b.Verifier.OperationDomain.ComputeSigningRoot(&signed.Operation)
	for index, approver := range b.State.Core.Members {
		if signed.Operation.IsConsortium() || uint64(index) == member {
			signed.Approvals = append(signed.Approvals,
				types.Approval{Member: uint64(index), Signature: types.EdSignature(ed25519.Sign(b.keys[approver.PublicKey], root[:]))})
		}
	}
	return signed
}

// SignHeader sets a block's signature.
func (b *Builder) SignHeader(block *types.SignedBlock) {
	block.Signature = types.BLSSignature(b.signAsGroup(block.Header.Proposer, b.Verifier.BlockDomain, &block.Header).Compress())
}

// Extend appends a block gap slots after the latest one and returns a copy as a node would receive it.
func (b *Builder) Extend(gap uint64, candidates state.Candidates, transfers types.Transfers) *types.SignedBlock {
	return b.ExtendAt(b.State.Core.GetUpgrade().GetInitialPosition(b.Block.Header.GetSlot()+gap), candidates, transfers)
}

// ExtendSlot appends the next segment of the latest one's slot and view.
func (b *Builder) ExtendSlot(transfers types.Transfers) *types.SignedBlock {
	return b.ExtendAt(b.Block.Header.Position.GetSuccessor(), state.Candidates{Certificates: b.CertifyBlock()}, transfers)
}

// ExtendAt is Extend for any position.
func (b *Builder) ExtendAt(position types.Position, candidates state.Candidates, transfers types.Transfers) *types.SignedBlock {
	candidates.SelectTransfers = func(*state.State, int) types.HashedTransfers {
		return types.HashedTransfers{Transfers: slices.Clone(transfers)}
	}
	block := b.State.BuildBlock(b.Verifier, &b.Block.Header, position, &candidates, (*state.State).ComputeRoot)
	b.SignHeader(block)
	_, err := b.State.ApplyBlock(b.Verifier, block, state.Options{SkipSignatures: true})
	Check(b.t, err)
	b.Block = block
	received, err := types.Decode[types.SignedBlock](ssz.Encode(block))
	Check(b.t, err)
	return received
}

// ExtendRandomly appends a block with transferCount random transfers, and with a certificate for its
// parent if isCertified.
func (b *Builder) ExtendRandomly(random *rand.Rand, gap uint64, transferCount int, isCertified bool) *types.SignedBlock {
	var candidates state.Candidates
	if isCertified {
		candidates.Certificates = b.CertifyBlock()
	}
	return b.Extend(gap, candidates, b.SignSequence(random, b.DrawSenders(random, transferCount)...))
}

// SignPointVote returns a group's commit vote for data, as the grid carries it.
func (b *Builder) SignPointVote(groupID uint64, data types.VoteData) wire.PointVote {
	vote := types.Vote{Data: data, Commit: true}
	return wire.PointVote{Vote: vote, GroupID: groupID, Signature: wire.BLSPoint(b.signAsGroup(groupID, b.Verifier.VoteDomain, &vote).Serialize())}
}

// SignRoute returns a route to nodes for the proposer of the slot after the latest block.
func (b *Builder) SignRoute(nodes ...wire.RouteNode) *wire.SignedRoute {
	slot := b.Block.Header.GetSlot() + 1
	route := wire.Route{GroupID: b.State.GetSchedule(&b.Verifier.Config).GetProposer(b.Verifier.GenesisRoot, slot).GroupID, Slot: slot, Nodes: nodes}
	return &wire.SignedRoute{Route: route, Signature: types.BLSSignature(b.signAsGroup(route.GroupID, b.Verifier.RouteDomain, &route).Compress())}
}
