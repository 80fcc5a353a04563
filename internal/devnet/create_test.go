package devnet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestCreatedFilesMatchTheGenesis(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha", "beta")
	directory := createNetwork(t, options, runOptions).GetDirectory()
	genesis, origin, err := directory.Network.BuildGenesis()
	requireNoError(t, err)
	checkCredential := func(role uint8, keyPath, credentialPath string, member uint64) {
		key, err := keys.ReadEd25519File(keyPath)
		requireNoError(t, err)
		credentials, err := keys.ReadCredentialFile(credentialPath)
		requireNoError(t, err)
		holder := credential.Holder{Role: role, Subject: ed25519.GetPublicKey(key)}
		requireNoError(t, credential.Verify(credentials[0], holder, uint64(time.Now().UnixMilli()), &origin.State.Core, directory.GenesisRoot))
		if credentials[0].Credential.Member != member {
			t.Errorf("%s has member=%d, expected %d", credentialPath, credentials[0].Credential.Member, member)
		}
	}
	var proofs []types.BLSSignature
	for index, expectedSize := range []uint64{3, 3, 2, 2} {
		node, err := nodeconfig.ReadNode(directory.GetNodePath(index))
		requireNoError(t, err)
		signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(index), nodeconfig.SignerFileName))
		requireNoError(t, err)
		requireNoError(t, signer.Validate())
		checkCredential(types.RoleNode, node.NodeKey, node.Credential, uint64(index%3))
		checkCredential(types.RoleSigner, signer.SignerKey, signer.Credential, uint64(index%3))
		signingKey, err := keys.ReadKeystore(signer.Keystore, signer.PasswordFile)
		requireNoError(t, err)
		if group := genesis.Groups[*signer.GroupID]; group.PublicKey != signingKey.PublicKey() || group.ValidatorCount != expectedSize {
			t.Errorf("group %d=%+v, expected the keystore's key and %d validators", index, group, expectedSize)
		}
		if signer.RequiredClients != 2 || signer.Nodes[0].PublicKey != directory.Nodes[index].PublicKey ||
			strings.HasPrefix(signer.SignatureLog, signer.DataDirectory) {
			t.Errorf("signer %d=%+v, expected 2 required clients, its own node first and a log outside its data", index, signer)
		}
		group, err := directory.Seed.DeriveGroup(index, int(expectedSize))
		requireNoError(t, err)
		for _, key := range group.ValidatorKeys {
			proofs = append(proofs, key.ProvePossession())
		}
	}
	requireNoError(t, consensus.CheckGenesisKeys(genesis, proofs))
	for index, account := range genesis.Accounts {
		if account.PublicKey != ed25519.GetPublicKey(directory.Seed.DeriveAccountKey(uint64(index))) || account.Member != directory.GetAccountMember(uint64(index)) {
			t.Errorf("account %d=%+v, expected the derived key and member", index, account)
		}
	}
}

func TestSignersListOwnNodesIfEveryStakedMemberHasAllClients(t *testing.T) {
	for _, test := range []struct {
		nodeCount, memberCount, expectedCount int
	}{{6, 3, 2}, {12, 3, 4}, {5, 3, 5}, {4, 2, 4}} {
		options, runOptions := newStubOptions(t, "alpha", "beta")
		options.NodeCount, options.MemberCount, options.ValidatorCount = test.nodeCount, uint64(test.memberCount), 12
		directory := createNetwork(t, options, runOptions).GetDirectory()
		members := map[types.EdKey]uint64{}
		for _, node := range directory.Nodes {
			members[node.PublicKey] = node.Member
		}
		for _, node := range directory.Nodes {
			signer, err := signerconfig.ReadFile(filepath.Join(directory.GetNodePath(node.Index), nodeconfig.SignerFileName))
			requireNoError(t, err)
			hasForeignNode := slices.ContainsFunc(signer.Nodes, func(listed signerconfig.Node) bool { return members[listed.PublicKey] != node.Member })
			if len(signer.Nodes) != test.expectedCount || hasForeignNode != (test.expectedCount == test.nodeCount) || signer.RequiredClients != 2 {
				t.Errorf("%+v: signer=%d has node_count=%d has_foreign_node=%t required_clients=%d",
					test, node.Index, len(signer.Nodes), hasForeignNode, signer.RequiredClients)
			}
		}
	}
}

func TestCreateRefusesBadOptionsAndWritesNothing(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"nodes=0":                func(o *Options) { o.NodeCount = 0 },
		"validators=3":           func(o *Options) { o.ValidatorCount = 3 },
		"GEN-SUPPLY-1":           func(o *Options) { o.InitialBalance = 1 << 63 },
		"slots_per_checkpoint=5": func(o *Options) { o.SlotsPerCheckpoint = 5 },
		"slot_duration_ms=10":    func(o *Options) { o.SlotDuration = 10 * time.Millisecond },
		`client="../alpha"`:      func(o *Options) { o.Clients = []string{"../alpha"} },
		"absent":                 func(o *Options) { o.Clients = []string{"absent"} },
	} {
		options, runOptions := newStubOptions(t, "alpha")
		change(&options)
		path := filepath.Join(t.TempDir(), "net")
		_, err := Create(t.Context(), path, options, runOptions)
		if _, statErr := os.Stat(path); err == nil || !strings.Contains(err.Error(), expected) || statErr == nil {
			t.Errorf("error=%v and stat error=%v, expected %q and no directory", err, statErr, expected)
		}
	}
}

func TestCreateLeavesAnotherDirectoryAlone(t *testing.T) {
	options, runOptions := newStubOptions(t, "alpha")
	path := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(path, "nodes"), 0o755))
	_, createErr := Create(t.Context(), path, options, runOptions)
	if createErr == nil {
		t.Fatal("Create succeeded, expected it to refuse a directory that is not empty")
	}
	_, err := os.Stat(filepath.Join(path, "nodes"))
	requireNoError(t, err)
}

func TestConcurrentDevnetsGetDisjointPorts(t *testing.T) {
	results := make([][]Placement, 8)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index], _ = PlaceOnLoopback(5) })
	}
	group.Wait()
	ports := map[int]bool{}
	for _, placements := range results {
		for _, placement := range placements {
			ports[placement.FirstPort] = placement.FirstPort+2 < 16384
		}
	}
	for port, isBelowEphemeralRange := range ports {
		if !isBelowEphemeralRange {
			t.Errorf("port=%d, expected it below the ephemeral range", port)
		}
	}
	if len(ports) != 40 {
		t.Errorf("distinct port block count=%d, expected 40", len(ports))
	}
}

func TestBootNodesCoverEveryClient(t *testing.T) {
	for nodeCount := 1; nodeCount <= 700; nodeCount++ {
		options := NewOptions()
		options.NodeCount = nodeCount
		clients := map[int]bool{}
		for index := range options.chooseBootNodes() {
			clients[index%3] = true
		}
		if len(clients) != min(nodeCount, 3) {
			t.Errorf("nodes=%d: boot nodes=%v run %d clients, expected all", nodeCount, options.chooseBootNodes(), len(clients))
		}
	}
}

func TestResourceCheck(t *testing.T) {
	directory := &devnetdir.Directory{Manifest: devnetdir.Manifest{AccountCount: 100_000, ValidatorCount: 20_000, Nodes: make([]devnetdir.Node, 600)}}
	config := NewOptions().GetConfig()
	requireNoError(t, checkResources(directory, config, 600, resources{32, 120 << 30}))
	for expected, machine := range map[string]resources{"MiB of memory": {32, 16 << 30}, "cores": {2, 120 << 30}} {
		if err := checkResources(directory, config, 600, machine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("machine=%+v: error=%v, expected one about %q", machine, err, expected)
		}
	}
}
