package governance

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// testChain is a network of four members, of which three must approve.
type testChain struct {
	*sdktest.Network
	state *types.State
}

func newTestChain() testChain {
	network := sdktest.NewNetwork(1, 1)
	return testChain{network, network.GetFinalizedChain()[0].State}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func (c testChain) draftFile(t testing.TB, payload types.Payload, expirySlot uint64, approvers ...uint64) *File {
	file, err := NewFile(c.GenesisRoot, &c.state.Core, payload, 2, expirySlot)
	requireNoError(t, err)
	for _, member := range approvers {
		key, err := c.GetKey(0, c.state.Core.Members[member].PublicKey)
		requireNoError(t, err)
		requireNoError(t, file.Approve(member, key))
	}
	return file
}

func TestApprovalsCollectedSeparatelyPassTheTransition(t *testing.T) {
	chain, payload, path := newTestChain(), types.Issue{Account: 1, Amount: 5}, filepath.Join(t.TempDir(), "issue.json")
	for _, member := range []uint64{3, 0, 3} {
		requireNoError(t, chain.draftFile(t, payload, 9, member).Write(path))
	}
	file, err := ReadFile(path, chain.GenesisRoot)
	requireNoError(t, err)
	requireNoError(t, file.Approve(1, devnetdir.DefaultSeed.DeriveMemberKey(1)))
	_, err = file.SelectApprovals(&chain.state.Core)
	expectError(t, err, "approval count=2, expected 3; members [1]")

	requireNoError(t, file.Merge(chain.draftFile(t, payload, 9, 2)))
	signed, err := file.SelectApprovals(&chain.state.Core)
	requireNoError(t, err)
	requireNoError(t, transition.CheckPooledOperation(chain.Chain, chain.state, 1, signed))

	other := chain.draftFile(t, types.Issue{Account: 1, Amount: 6}, 9, 1)
	expectError(t, file.Merge(other), "operation root=")
	expectError(t, other.Write(path), "is not replaced")
}

func TestApprovalByAnotherKeyDoesNotReplaceTheMembers(t *testing.T) {
	chain, path := newTestChain(), filepath.Join(t.TempDir(), "issue.json")
	requireNoError(t, chain.draftFile(t, types.Issue{}, 9, 0, 1, 2).Write(path))
	mistyped := chain.draftFile(t, types.Issue{}, 9)
	requireNoError(t, mistyped.Approve(1, devnetdir.DefaultSeed.DeriveMemberKey(3)))
	requireNoError(t, mistyped.Write(path))
	file, err := ReadFile(path, chain.GenesisRoot)
	requireNoError(t, err)
	signed, err := file.SelectApprovals(&chain.state.Core)
	if err != nil || len(signed.Approvals) != 3 {
		t.Errorf("approval count=%d and error=%v, expected the 3 by the members' keys", len(signed.Approvals), err)
	}
}

func TestApprovalByAnotherKeyIsNotShownAsTheMembers(t *testing.T) {
	chain := newTestChain()
	file := chain.draftFile(t, types.Issue{}, 9, 2)
	for _, member := range []uint64{1, 9} {
		requireNoError(t, file.Approve(member, devnetdir.DefaultSeed.DeriveMemberKey(3)))
	}
	description, err := file.Describe(chain.Config, &chain.state.Core, AccountList(chain.state.Accounts))
	if err != nil || !slices.Equal(description.ApprovedBy, []uint64{2}) || !slices.Equal(description.UnverifiedMembers, []uint64{1, 9}) {
		t.Errorf("description=%+v and error=%v, expected only member 2 to be verified", description, err)
	}
}

func TestChangedOrForeignFileIsRefused(t *testing.T) {
	chain := newTestChain()
	content := ssz.MarshalJSON(chain.draftFile(t, types.Issue{Account: 1, Amount: 5}, 9, 0))
	_, err := parseFile(bytes.Replace(content, []byte("0x010000000000000005"), []byte("0x010000000000000006"), 1), chain.GenesisRoot)
	expectError(t, err, "GOV-6")
	_, err = parseFile(content, types.Root{1})
	expectError(t, err, "expected this network's")
	expectError(t, chain.draftFile(t, types.RevokeCredential{}, 9).Approve(1, devnetdir.DefaultSeed.DeriveMemberKey(1)), "member=2 alone")
}

func TestEveryKindIsDescribed(t *testing.T) {
	chain := newTestChain()
	config := types.Config{SlotDurationMs: 1000, SlotsPerEpoch: 8, Currency: [3]byte{'E', 'U', 'R'}, CurrencyDecimals: 2}
	state := &types.State{
		Core:     types.StateCore{Members: []types.Member{{}, {Name: [32]byte{'B'}}, {Name: [32]byte{'C'}}}, Groups: []types.Group{{Member: 1}}},
		Accounts: []types.Account{{Member: 2}},
	}
	for expected, payload := range map[string]types.Payload{
		`Issue 12.05 EUR (1205 minor units) of new money to account 0 of member 2 ("C")`: types.Issue{Account: 0, Amount: 1205},
		"Redeem 0.07 EUR (7 minor units) from account 4 (owner unknown":                  types.Redeem{Account: 4, Amount: 7},
		`Admit the member "A\x1b\n"`: types.AdmitMember{Name: [32]byte{'A', 0x1b, '\n'}},
		`Remove member 1 ("B")`:      types.RemoveMember{Member: 1},
		`Remove key group 0 of member 1 ("B") for good.|Remove key group 6 (owner unknown`: types.ChangeSet{Removed: []uint64{0, 6}},
		"key of member 3 (unknown at slot 0) by 0x05":                                      types.RotateMemberKey{Member: 3, PublicKey: types.EdKey{5}},
		`account of member 2 ("C") with the key 0x06`:                                      types.OpenAccounts{PublicKeys: []types.EdKey{{5}, {6}}},
		`key of account 0 of member 2 ("C") by 0x05`:                                       types.RotateAccountKey{Account: 0, PublicKey: types.EdKey{5}},
		`credential of member 2 ("C") with serial 77`:                                      types.RevokeCredential{Serial: 77},
		"protocol version 2 at epoch 15 (1970-01-01T00:02:00Z)":                            types.ScheduleUpgrade{Version: 2, Epoch: 15},
		"(never in practice)":                                                              types.ScheduleUpgrade{Version: 2, Epoch: 1 << 61},
		`Allow member 1 ("B") to open 9 more`:                                              types.SetAccountAllowance{Member: 1, Allowance: 9},
		"block to 70 transfers":                                                            types.SetBlockLimit{BlockLimit: 70},
	} {
		description, err := chain.draftFile(t, payload, 59).Describe(config, &state.Core, AccountList(state.Accounts))
		if err != nil || !strings.Contains(strings.Join(description.Effects, "|"), expected) || description.ExpiryTime.Unix() != 60 {
			t.Errorf("description=%+v and error=%v, expected %q and an expiry at 60 s", description, err, expected)
		}
	}
}

func TestDevelopmentKeyIsRefusedOnlyOnARealNetwork(t *testing.T) {
	file := newTestChain().draftFile(t, types.RotateMemberKey{PublicKey: ed25519.GetPublicKey(devnetdir.DefaultSeed.DeriveMemberKey(0))}, 9)
	requireNoError(t, file.CheckKeys(types.Config{IsDevelopment: true}))
	expectError(t, file.CheckKeys(types.Config{}), "devnet key")
}

func TestWeakKeyIsRefusedOnEveryNetwork(t *testing.T) {
	chain := newTestChain()
	for _, key := range []types.EdKey{{}, {1}, {2}} {
		for _, payload := range []types.Payload{
			types.AdmitMember{PublicKey: key}, types.RotateMemberKey{PublicKey: key}, types.RotateAccountKey{PublicKey: key},
			types.OpenAccounts{PublicKeys: []types.EdKey{chain.state.Accounts[0].PublicKey, key}},
		} {
			expectError(t, chain.draftFile(t, payload, 9).CheckKeys(types.Config{IsDevelopment: true}), "weak key")
		}
	}
}

func TestImpossibleDraftIsRefused(t *testing.T) {
	chain := newTestChain()
	checkDraft := func(payload types.Payload) error {
		file, head := chain.draftFile(t, payload, 9), Head{StateManifest: &types.StateManifest{Core: chain.state.Core, AccountCount: sdktest.AccountCount}}
		if index := file.GetAccount(); index != nil && *index < sdktest.AccountCount {
			head.Account = &chain.state.Accounts[*index]
		}
		return file.CheckDraft(chain.Chain, head, &types.StateManifest{Core: chain.state.Core, AccountCount: sdktest.AccountCount - 1})
	}
	requireNoError(t, checkDraft(types.Redeem{Account: 1, Amount: sdktest.InitialBalance}))
	for expected, payload := range map[string]types.Payload{
		"unknown_account":    types.Issue{Account: 999, Amount: 1},
		"not finalized":      types.Issue{Account: sdktest.AccountCount - 1, Amount: 1},
		"insufficient_funds": types.Redeem{Account: 1, Amount: sdktest.InitialBalance + 1},
		"member_has_stake":   types.RemoveMember{Member: 1},
		"duplicate_key":      types.AdmitMember{PublicKey: chain.state.Core.Members[0].PublicKey},
		"wrong_version":      types.ScheduleUpgrade{Version: 9, Epoch: 9},
	} {
		expectError(t, checkDraft(payload), expected)
	}
}

func TestVersion2ApprovalsNeedTwoThirdsOfTheStake(t *testing.T) {
	chain := newTestChain()
	file := chain.draftFile(t, types.Issue{}, 9, 0, 1, 2)
	core := types.StateCore{Members: chain.state.Core.Members, Sets: types.Sets{Active: []types.SetEntry{{Member: 0, Stake: 20}, {Member: 3, Stake: 11}}}}
	_, err := file.SelectApprovals(&core)
	requireNoError(t, err)
	core.Shape, core.UpgradeVersion = types.ExtendedShape, types.Version2
	_, err = file.SelectApprovals(&core)
	expectError(t, err, "stake=20, expected two thirds of 31")
	core.Sets.Active[1].Stake = 10
	_, err = file.SelectApprovals(&core)
	requireNoError(t, err)
}

func TestNewChangeSetAddsOnlyGroupsThatCanBeIncluded(t *testing.T) {
	core := &types.StateCore{Members: []types.Member{{}, {PublicKey: types.EdKey{1}, IsActive: true}},
		Sets: types.Sets{SetNumber: 4, Active: []types.SetEntry{{Stake: 1}, {GroupID: 1, Stake: 63}}}}
	contribution := &genesis.Contribution{PublicKey: types.EdKey{1}}
	for index := range 2 {
		group, err := devnetdir.DefaultSeed.DeriveGroup(index, 1)
		requireNoError(t, err)
		contribution.Nodes = append(contribution.Nodes, genesis.Node{Validators: genesis.ProveValidators(group, 32)})
	}
	core.Groups = []types.Group{{PublicKey: contribution.Nodes[0].Validators[0].PublicKey}}
	change, err := NewChangeSet(core, nil, []*genesis.Contribution{contribution})
	if err != nil || change.SetNumber != 4 || len(change.Added) != 1 || change.Added[0].Member != 1 ||
		change.Added[0].Validators[0] != contribution.Nodes[1].Validators[0] {
		t.Errorf("change=%+v and error=%v, expected only the unregistered group, for member 1", change, err)
	}
	_, err = NewChangeSet(core, []uint64{0}, []*genesis.Contribution{contribution})
	expectError(t, err, "GOV-SET-7: added stake=32")
	_, err = NewChangeSet(core, []uint64{0, 1}, nil)
	expectError(t, err, "every active group")
	_, err = NewChangeSet(core, []uint64{2}, nil)
	expectError(t, err, "GOV-SET-3")
}

func FuzzParseFile(f *testing.F) {
	chain := newTestChain()
	f.Add(ssz.MarshalJSON(chain.draftFile(f, types.Issue{}, 1<<64-1, 0, 1)))
	f.Add(ssz.MarshalJSON(chain.draftFile(f, types.ChangeSet{Added: make([]types.NewGroup, 1)}, 9)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := parseFile(content, chain.GenesisRoot); err == nil {
			if description, err := file.Describe(chain.Config, &chain.state.Core, AccountList(chain.state.Accounts)); err == nil && description.Root != file.GetRoot() {
				t.Errorf("described root=%s, expected %s", description.Root, file.GetRoot())
			}
		}
	})
}
