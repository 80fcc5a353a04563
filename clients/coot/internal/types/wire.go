package types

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
		GenesisRoot   Root
		Config        Config
		Credential    SignedCredential
		Client        []byte `ssz-max:"64"`
		PeerAddress   []byte `ssz-max:"128"`
		DirectAddress []byte `ssz-max:"128"`
	}
	Status struct {
		ClockMs                         uint64
		Head                            BlockHeader
		FinalizedBoundary, EarliestSlot uint64
		IsReady                         bool
	}
	Goodbye struct {
		Reason  uint8
		Message []byte `ssz-max:"256"`
	}
	PeerRecord struct {
		PublicKey   EdKey
		Member      uint64
		PeerAddress []byte `ssz-max:"128"`
	}
	PeerRecords struct {
		Records []PeerRecord `ssz-max:"128"`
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
	ChunksRequest   struct {
		StateRoot Root
		Indices   []uint64 `ssz-max:"16"`
	}
	SubnetAggregate struct {
		Subnet      uint64
		Certificate Certificate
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
		Transfers []SignedTransfer `ssz-max:"524288"`
	}
	Attach     struct{ GroupID uint64 }
	NodeStatus struct {
		State         uint8
		PeerClockMs   uint64
		Head          BlockHeader
		ProposalSlots []uint64 `ssz-max:"8"`
	}
	Offer struct {
		Header      BlockHeader
		Data        VoteData
		RecentRoots RecentRoots
	}
	BuildRequest  struct{ Slot uint64 }
	BuildResponse struct {
		Slot   uint64
		Blocks []SignedBlock `ssz-max:"1"`
	}
	ConfirmRequest  struct{ Block SignedBlock }
	ConfirmResponse struct {
		BlockRoot Root
		Verdict   uint8
	}
	Headers struct {
		Headers []SignedBlockHeader `ssz-max:"1024"`
	}
)

// GetSubnet returns the vote subnet of a member's nodes and groups.
func (c *Config) GetSubnet(member uint64) uint64 { return member % c.VoteSubnetCount }
