// Package load replays a trace open-loop, as the member banks would, and checks
// every result against its own replay of the ledger (docs/bank/load.md).
//
// Each member is one bank, which pays through package outbox with its own file, pool and event
// stream. The banks share one verifier, so that a block is downloaded and verified once, and the
// cost of observing does not grow with their number (journal/load-generator.md).
package load

import (
	"crypto/ed25519"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Node is one node as a bank reaches it.
type Node struct {
	Index      int
	ClientName string
	API        *sdk.Client
}

// Options configures Run. NewOptions fills in the first four fields.
type Options struct {
	Chain    consensus.Chain
	Verifier *sdk.Verifier
	// BankNodes[m] lists the nodes that member m uses, in failover order.
	BankNodes [][]Node
	// GetAccountKey is called concurrently, and again for a sender that has been idle.
	GetAccountKey func(account uint64) ed25519.PrivateKey

	// Initial is a finalized block and its state, after which no sender has a
	// transfer. Pass the genesis for a new chain. If it is nil, Run asks a node.
	Initial *consensus.Snapshot
	// Start is the time of offset 0. The zero value is the time when Run is ready.
	Start time.Time
	// ExpirySlot is that of every transfer. Zero means that none expires.
	ExpirySlot uint64
	// DisableResubmission stops banks from sending an acknowledged transfer again.
	DisableResubmission bool
	// DrainSlots bounds the wait for results after the last row. Zero means 128.
	// To wait until ctx ends, pass a large value.
	DrainSlots uint64
	// StatusCheckInterval n makes a bank ask its node for the final status of every
	// nth row, and compare it with the finalized block. Zero means every row.
	StatusCheckInterval uint64
	// Directory is where the outboxes get a temporary directory. Empty means that of the system.
	Directory string
	// IsNodeFaulty, unless nil, exempts a node's wrong answers from Report.Problems.
	IsNodeFaulty func(node int) bool
	Hooks        Hooks
}

// Hooks receive what the banks send and get back. Any may be nil. They are called
// concurrently, in order for each transfer and source, and must return quickly.
type Hooks struct {
	// OnSigned is called before the transfer's first submission.
	OnSigned func(Signed)
	OnAnswer func(Answer)
	// OnFailover is called when a bank leaves a node.
	OnFailover func(Failover)
	// OnProgress is called once a slot, and when the run ends.
	OnProgress func(Progress)
}

// Signed is a row that became a transfer.
type Signed struct {
	Row          uint64 // Index in the source.
	Transfer     types.SignedTransfer
	ID           types.TransferID
	IntendedTime time.Time
	Phase        traffic.Phase
}

// AnswerSource tells how a bank learned an Answer.
type AnswerSource string

// The sources. The last two are the outbox's word, from a verified block, while it used that node.
const (
	SourceSubmission     AnswerSource = "submission"
	SourceStatusQuery    AnswerSource = "status"
	SourceHeadEvent      AnswerSource = "head_event"
	SourceFinalizedEvent AnswerSource = "finalized_event"
)

// Answer is a node's statement about one transfer. Time is when it arrived.
// Each transfer gets at most one Answer from SourceFinalizedEvent, and one from
// SourceHeadEvent for each block that includes it.
type Answer struct {
	// RequestTime is read before the request is sent. It is zero for an event.
	RequestTime time.Time
	Time        time.Time
	Node        int
	Row         uint64
	Source      AnswerSource
	sdk.TransferStatus
}

// Failover is a bank's change of node.
type Failover struct {
	Time             time.Time
	Member           uint64
	FromNode, ToNode int
	Cause            error
}

// Progress counts transfers. Submitted counts the rows whose time has come.
type Progress struct {
	Submitted, Acknowledged, Included, Finalized uint64
}

// NewOptions returns the options for a development network or a test deployment.
func NewOptions(directory *devnetdir.Directory) (Options, error) {
	verifier, err := sdk.NewVerifier(directory.Network)
	if err != nil {
		return Options{}, err
	}
	options := Options{Chain: directory.Network.GetChain(), Verifier: verifier, GetAccountKey: directory.Seed.DeriveAccountKey}
	for member := range directory.MemberCount {
		clientOptions, err := sdk.ReadOptions(directory.GetTokenPath(member), directory.GetAuthorityPath())
		if err != nil {
			return Options{}, err
		}
		var nodes []Node
		for _, node := range orderBankNodes(&directory.Manifest, member) {
			client, err := sdk.NewClient(node.APIURL, clientOptions)
			if err != nil {
				return Options{}, err
			}
			nodes = append(nodes, Node{Index: node.Index, ClientName: node.Client, API: client})
		}
		options.BankNodes = append(options.BankNodes, nodes)
	}
	return options, nil
}

// orderBankNodes returns a bank's nodes in failover order. The members' first nodes fill a deployment's first
// few hosts, so there each bank starts at another of its member's nodes in that site.
func orderBankNodes(manifest *devnetdir.Manifest, member uint64) []devnetdir.Node {
	nodes := manifest.GetMemberNodes(member)
	if !manifest.IsDeployment {
		return nodes
	}
	localCount := 1
	for localCount < len(nodes) && nodes[localCount].Member == member && nodes[localCount].Site == nodes[0].Site {
		localCount++
	}
	first := int(member) % localCount
	return slices.Concat(nodes[first:localCount], nodes[:first], nodes[localCount:])
}

func getSlotDuration(config types.Config) time.Duration {
	return time.Duration(config.SlotDurationMs) * time.Millisecond
}
