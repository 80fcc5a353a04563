package simulation

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

const (
	maxNodeCount = 8
	// groupCount groups have equal stake, so one may be faulty and two stall finality. Signer i prefers node i.
	groupCount = 4
	// clientCount labels are assigned to the nodes in rotation, so that the signers' agreement rule applies.
	clientCount = 3
)

// topology assigns nodes to members. Group i is of node i's member, and the last member has no stake.
type topology string

const (
	// realTopology has two members with two groups and all three clients each, and one with two nodes.
	realTopology topology = "real"
	// developmentTopology has five members with one node each, so signers use foreign nodes.
	developmentTopology topology = "development"
)

func (t topology) listNodeMembers() []uint64 {
	if t == developmentTopology {
		return []uint64{0, 1, 2, 3, 4}
	}
	return []uint64{0, 1, 0, 1, 0, 1, 2, 2}
}

// versions names the protocol versions of a run.
type versions struct{ first, last uint64 }

func (v versions) String() string { return fmt.Sprintf("%d-%d", v.first, v.last) }

var (
	version1   = versions{types.Version1, types.Version1}
	version2   = versions{types.Version2, types.Version2}
	version3   = versions{types.Version3, types.Version3}
	upgradeTo2 = versions{types.Version1, types.Version2}
	upgradeTo3 = versions{types.Version2, types.Version3}
)

const upgradeEpoch = 2

// selectProfile fills in what the seed's profile leaves open. The three periods have no common factor, so every combination occurs.
func selectProfile(seed uint64) profile {
	selected := profiles[seed%uint64(len(profiles))]
	if seed >= firstBackupsSeed {
		selected = backupsProfile
	}
	if selected.topology == "" {
		selected.topology = [...]topology{realTopology, realTopology, developmentTopology}[seed%3]
	}
	if selected.versions == (versions{}) {
		selected.versions = [...]versions{upgradeTo3, version3, version3, version3, version1, upgradeTo2, version2}[seed%7]
	}
	return selected
}

func (w *world) buildChain() *builder.Builder {
	members, layout := w.profile.topology.listNodeMembers(), builder.NewSmallLayout()
	layout.Config.SlotDurationMs, layout.Config.SlotsPerCheckpoint = slotMs, pickRandom[uint64](w, 1, 1, 2, 4)
	layout.Config.IsDevelopment = w.profile.topology == developmentTopology
	layout.MemberCount, layout.Stakes = int(slices.Max(members))+1, layout.Stakes[:groupCount]
	layout.ProtocolVersion = w.profile.versions.first
	keys := builder.NewKeyring(w.seed)
	genesis := keys.NewGenesis(layout)
	for index, member := range members {
		genesis.Accounts[index].Member = member
	}
	return builder.NewForGenesis(keys, genesis)
}

func (w *world) newPeer(index int, member uint64) Peer {
	publicKey := w.chain.Keys.NewEdKey()
	return Peer{
		Seed: [32]byte(w.chain.Keys.GetEdKey(publicKey).Seed()), PublicKey: publicKey, Member: member,
		Client: fmt.Sprint("client", index%clientCount), DirectAddress: fmt.Sprintf("node%d.invalid:9001", index),
	}
}

// listSignerNodes returns a signer's failover order, which starts with the node of its own index.
func (w *world) listSignerNodes(signer int) (nodes []int) {
	for offset := range w.peers {
		node := (signer + offset) % len(w.peers)
		if w.profile.topology == developmentTopology || w.peers[node].Member == w.peers[signer].Member {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
