// Package gossip is the executable form of the validation rules of
// spec/gossip.md and spec/broadcast.md.
package gossip

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/forkchoice"
	"puddlewick.example/puddlewick/reference/transition"
)

// ErrUnknownTopic is returned for a topic name that the specification does not define.
var ErrUnknownTopic = errors.New("unknown topic")

// Verdict is the outcome of validating a message. The zero value accepts it.
type Verdict struct {
	// Cause is the *rule.Error for which the message is not accepted.
	Cause error
	// IsRejected distinguishes reject from ignore.
	IsRejected bool
}

// String returns "accept", "ignore:<code>" or "reject:<code>".
func (v Verdict) String() string {
	_, code := rule.Identify(v.Cause)
	switch {
	case v.Cause == nil:
		return "accept"
	case v.IsRejected:
		return "reject:" + string(code)
	}
	return "ignore:" + string(code)
}

func ignoreMessage(id string, code rule.Code, format string, arguments ...any) Verdict {
	return Verdict{Cause: rule.Errorf(id, code, format, arguments...)}
}

func rejectMessage(id string, code rule.Code, format string, arguments ...any) Verdict {
	return Verdict{Cause: rule.Errorf(id, code, format, arguments...), IsRejected: true}
}

// citeRule returns the error of a gossip rule that takes its code from the transition rule that failed with err.
func citeRule(id string, err error) error {
	_, code := rule.Identify(err)
	return rule.Errorf(id, code, "%v", err)
}

type slotAndGroup struct{ slot, groupID uint64 }

// authority is the consortium or one member.
type authority struct {
	isConsortium bool
	member       uint64
}

func getAuthority(operation types.Operation) authority {
	if types.IsConsortiumKind(operation.Kind) {
		return authority{isConsortium: true}
	}
	return authority{member: operation.Member}
}

type slotAndAuthority struct {
	slot uint64
	authority
}

// Node validates gossip against a store and applies the effects of accepted messages.
type Node struct {
	Store     *forkchoice.Store
	blocks    acceptedHeaders
	manifests acceptedHeaders
	// routes holds the accepted routes, whose sequence numbers ascend.
	routes          map[slotAndGroup][]types.Route
	previews        map[uint64][]types.Preview
	operations      []types.SignedOperation
	operationCounts map[slotAndAuthority]int
	// accused is never pruned: once the finalized state has the conviction, GOSSIP-EVIDENCE-2 applies first.
	accused map[uint64]bool
}

// NewNode returns a node that has accepted nothing.
func NewNode(store *forkchoice.Store) *Node {
	return &Node{
		Store:           store,
		blocks:          acceptedHeaders{},
		manifests:       acceptedHeaders{},
		routes:          map[slotAndGroup][]types.Route{},
		previews:        map[uint64][]types.Preview{},
		operationCounts: map[slotAndAuthority]int{},
		accused:         map[uint64]bool{},
	}
}

// HandleMessage validates data on the topic with the given name. It fails only with ErrUnknownTopic.
func (n *Node) HandleMessage(topic string, data []byte) (Verdict, error) {
	defer n.PruneOperations()
	switch topic {
	case "block":
		return decodeAndValidate(data, n.validateBlock), nil
	case "manifest":
		return decodeAndValidate(data, n.validateManifest), nil
	case "preview":
		return decodeAndValidate(data, n.validatePreview), nil
	case "route":
		return decodeAndValidate(data, n.validateRoute), nil
	case "operation":
		return decodeAndValidate(data, n.validateOperation), nil
	case "block_evidence":
		return decodeAndValidate(data, func(evidence *types.BlockEvidence) Verdict {
			return n.validateEvidence(transition.DescribeBlockEvidence(*evidence))
		}), nil
	case "vote_evidence":
		return decodeAndValidate(data, func(evidence *types.VoteEvidence) Verdict {
			return n.validateEvidence(transition.DescribeVoteEvidence(*evidence))
		}), nil
	}
	return Verdict{}, fmt.Errorf("%w: %q", ErrUnknownTopic, topic)
}

func decodeAndValidate[Message any](data []byte, validate func(*Message) Verdict) Verdict {
	var message Message
	if err := ssz.Unmarshal(data, &message); err != nil {
		return rejectMessage("GOSSIP-4", rule.Malformed, "%v", err)
	}
	return validate(&message)
}
