package types

// The roles of a credential.
const (
	RoleNode uint8 = iota + 1
	RoleSigner
	RoleAPIToken
	RoleGateway // Only gateways accept it.
)

// Credential admits a node, a signer, an API token or a gateway to the network. ExpiryTime is in Unix seconds.
type Credential struct {
	Member     uint64   `json:"member"`
	Role       uint8    `json:"role"`
	Subject    [32]byte `json:"subject"`
	Serial     uint64   `json:"serial"`
	ExpiryTime uint64   `json:"expiry_time"`
}

// SignedCredential is a credential with the issuing member's signature.
type SignedCredential struct {
	Credential Credential  `json:"credential"`
	Signature  EdSignature `json:"signature"`
}

// Hello is the first frame of a session and of a direct connection.
type Hello struct {
	GenesisRoot    Root             `json:"genesis_root"`
	Config         Config           `json:"config"`
	Credential     SignedCredential `json:"credential"`
	Client         []byte           `json:"client" limit:"64"`
	PeerAddress    []byte           `json:"peer_address" limit:"128"`
	DirectAddress  []byte           `json:"direct_address" limit:"128"`
	HighestVersion uint64           `json:"highest_version"`
}

// Status is a peer's clock, head and finalized horizon.
type Status struct {
	ClockMs          uint64      `json:"clock_ms"`
	Head             BlockHeader `json:"head"`
	FinalizedHorizon Position    `json:"finalized_horizon"`
	EarliestSlot     uint64      `json:"earliest_slot"`
	IsReady          bool        `json:"is_ready"`
}

// Backing is session frame 8.
type Backing struct {
	IsBacked bool `json:"is_backed"`
}

// The reasons of a Goodbye.
const (
	ReasonShutdown uint8 = iota + 1
	ReasonWrongNetwork
	ReasonBadCredential
	ReasonTooManyPeers
	ReasonProtocolViolation
	ReasonNotReady
	ReasonNoLongerNeeded
)

// Goodbye is the last frame of a session.
type Goodbye struct {
	Reason  uint8  `json:"reason"`
	Message []byte `json:"message" limit:"256"`
}

// PeerEntry is an entry of the address book.
type PeerEntry struct {
	PublicKey     EdKey  `json:"public_key"`
	Member        uint64 `json:"member"`
	Client        []byte `json:"client" limit:"64"`
	PeerAddress   []byte `json:"peer_address" limit:"128"`
	DirectAddress []byte `json:"direct_address" limit:"128"`
}

// PeerEntries is the response to a peers request.
type PeerEntries struct {
	Entries []PeerEntry `json:"entries" limit:"256"`
}

// BlocksAfterRequest asks for the blocks that follow the first locator root on the server's chain.
type BlocksAfterRequest struct {
	Count   uint64 `json:"count"`
	Locator []Root `json:"locator" limit:"64"`
}

// AncestorsRequest asks for a block and its ancestors.
type AncestorsRequest struct {
	Root  Root   `json:"root"`
	Count uint64 `json:"count"`
}

// HandoffsRequest asks for consecutive handoffs.
type HandoffsRequest struct {
	FirstSetNumber uint64 `json:"first_set_number"`
}

// RecordAtRequest asks for the first stored record whose source block is at or after a position.
type RecordAtRequest struct {
	Position Position `json:"slot"`
}

// Time is the response to a time request, in Unix milliseconds (REQ-TIME-1).
type Time struct {
	TimeMs uint64 `json:"time_ms"`
}

// ChunksRequest asks for chunks of a checkpoint state.
type ChunksRequest struct {
	StateRoot Root     `json:"state_root"`
	Indices   []uint64 `json:"indices" limit:"16"`
}

// RouteNode is a node through which a group proposes.
type RouteNode struct {
	PublicKey     EdKey  `json:"public_key"`
	DirectAddress []byte `json:"direct_address" limit:"128"`
}

// Route lists the nodes through which a group will propose in Slot.
type Route struct {
	GroupID  uint64      `json:"group_id"`
	Slot     uint64      `json:"slot"`
	Sequence uint64      `json:"sequence"`
	Nodes    []RouteNode `json:"nodes" limit:"3"`
}

// SignedRoute is a route with the group's signature.
type SignedRoute struct {
	Route     Route        `json:"route"`
	Signature BLSSignature `json:"signature"`
}

// TransferBatch carries transfers to a node of the proposer of Slot.
type TransferBatch struct {
	Slot      uint64           `json:"slot"`
	Transfers []SignedTransfer `json:"transfers" limit:"4096"`
}

// Headers is the response of the API's headers endpoint.
type Headers struct {
	Headers []SignedBlockHeader `json:"headers" limit:"1024"`
}

// Ping measures a link's round trip (SEGMENT-PING-1). Its answer has the same value.
type Ping struct {
	Sequence uint64 `json:"sequence"`
}
