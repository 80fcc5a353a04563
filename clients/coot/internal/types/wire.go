package types

import "bytes"

// The roles of a credential.
const (
	RoleNode uint8 = iota + 1
	RoleSigner
	RoleToken
)

// The reasons of a Goodbye.
const (
	GoodbyeShutdown uint8 = iota + 1
	GoodbyeWrongNetwork
	GoodbyeBadCredential
	GoodbyeTooManyPeers
	GoodbyeProtocolViolation
	GoodbyeNotReady
	GoodbyeNotNeeded
)

// The containers of network.md, gossip.md, transfers.md, signer.md and api.md.
type (
	Credential struct {
		Member             uint64
		Role               uint8
		Subject            [32]byte
		Serial, ExpiryTime uint64
	}
	SignedCredential struct {
		Credential Credential
		Signature  EdSignature
	}
	Hello struct {
		GenesisRoot    Root
		Config         Config
		Credential     SignedCredential
		Client         []byte `ssz-max:"64"`
		PeerAddress    []byte `ssz-max:"128"`
		DirectAddress  []byte `ssz-max:"128"`
		HighestVersion uint64
	}
	Status struct {
		ClockMs          uint64
		Head             BlockHeader
		FinalizedHorizon Position
		EarliestSlot     uint64
		IsReady          bool
	}
	Backing struct{ IsBacked bool }
	Goodbye struct {
		Reason  uint8
		Message []byte `ssz-max:"256"`
	}
	PeerEntry struct {
		PublicKey     EdKey
		Member        uint64
		Client        []byte `ssz-max:"64"`
		PeerAddress   []byte `ssz-max:"128"`
		DirectAddress []byte `ssz-max:"128"`
	}
	PeerEntries struct {
		Entries []PeerEntry `ssz-max:"256"`
	}
	BlocksAfterRequest struct {
		Count   uint64
		Locator []Root `ssz-max:"64"`
	}
	AncestorsRequest struct {
		Root  Root
		Count uint64
	}
	HandoffsRequest struct{ FirstSetNumber uint64 }
	RecordAtRequest struct{ Position Position }
	ChunksRequest   struct {
		StateRoot Root
		Indices   []uint64 `ssz-max:"16"`
	}
	RouteNode struct {
		PublicKey     EdKey
		DirectAddress []byte `ssz-max:"128"`
	}
	Route struct {
		GroupID, Slot, Sequence uint64
		Nodes                   []RouteNode `ssz-max:"3"`
	}
	SignedRoute struct {
		Route     Route
		Signature BLSSignature
	}
	TransferBatch struct {
		Slot      uint64
		Transfers []SignedTransfer `ssz-max:"4096"`
	}
	Attach     struct{ GroupID uint64 }
	NodeClock  struct{ ClockMs, ClockStake, TotalStake uint64 }
	NodeStatus struct {
		State         uint8
		PeerClockMs   uint64
		Head          BlockHeader
		ProposalSlots []uint64 `ssz-max:"8"`
	}
	SignerStatus struct{ Lock, Head Position }
	SignerClock  struct{ Slot uint64 }
	GroupClock   struct{ GroupID, Slot uint64 }
	GroupClocks  struct {
		Clocks []GroupClock `ssz-max:"2048"`
	}
	ClockSurvey  struct{ CurrentStake, LateStake, TotalStake uint64 }
	Reachability struct{ IsDialable bool }
	Time         struct{ TimeMs uint64 }
	Offer        struct {
		Header      BlockHeader
		Data        VoteData
		RecentRoots RecentRoots
	}
	BuildRequest  struct{ Slot uint64 }
	BuildResponse struct {
		Slot      uint64
		Proposals []Proposal `ssz-max:"1"`
	}
	Proposal struct {
		Manifest BlockManifest
		Parts    []BlockPart `ssz-max:"4"`
	}

	SubmittedVote struct {
		Vote      PointVote
		IsCarrier bool
	}
	Certified struct {
		Position  Position
		BlockRoot Root
	}
	ConfirmRequest struct {
		Proposal Proposal
		Builder  RouteNode
	}
	ConfirmResponse struct {
		BlockRoot Root
		Verdict   uint8
	}
	Segments struct {
		Blocks []SignedBlock `ssz-max:"31"`
	}
	Headers struct {
		Headers []SignedBlockHeader `ssz-max:"1024"`
	}
)

// GetPeerEntry returns the address book entry of the node that sent a Hello.
func (h *Hello) GetPeerEntry() PeerEntry {
	name, _, _ := bytes.Cut(h.Client, []byte("/"))
	credential := &h.Credential.Credential
	return PeerEntry{credential.Subject, credential.Member, name, h.PeerAddress, h.DirectAddress}
}

// Ping is frames 27 and 28 of a link (SEGMENT-PING-1).
type Ping struct{ Sequence uint64 }

// SegmentRequest asks for a segment that is not initial (SEGMENT-BUILD-1).
type SegmentRequest struct {
	Position          Position
	ParentRoot        Root
	WaitMs, TimeoutMs uint64
}

// SegmentStatus is what a signer paces its segments by (SEGMENT-STATUS-1).
type SegmentStatus struct {
	SegmentLimit, RoundTripMs            uint64
	FinalizedPosition, ImportingPosition Position
}
