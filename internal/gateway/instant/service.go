// Package instant asks the beneficiary's gateway before it pays, and answers other gateways' requests (docs/bank/instant-payments.md).
// An outcome depends only on the message and the finalized chain, so any of a bank's gateways gives it, and none stores or logs a message.
package instant

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const (
	// MaxTimeout is SCT Inst's time from a payment's start to the beneficiary's answer.
	MaxTimeout = 7 * time.Second
	// expiryDelay after its start, a payment is in its last slot. All gateways must derive the same terms, so it is no option.
	expiryDelay = 8 * time.Second
	// maxClockLead is how far a payment's start may be ahead of a gateway's clock.
	maxClockLead = time.Second
	// outcomeTimeout is SCT Inst's time for a confirmation. A request that has waited that long gets PDNG.
	outcomeTimeout = 9 * time.Second
	// nodeTimeout bounds a step that needs a node but no block.
	nodeTimeout = 5 * time.Second
	// maxRefusalCount reasons of voids take up to 30 MB.
	maxRefusalCount = 1 << 16
)

// Peers is the part of a peer.Endpoint that sends.
type Peers interface {
	CheckCredential(ctx context.Context, member uint64) error
	ListGateways(member uint64) []string
	Send(ctx context.Context, route peer.Route, method, path string, body []byte) (peer.Response, error)
}

// Options configures a Service. Peers, Policy and Timeout are optional.
type Options struct {
	Config   types.Config
	Currency paymentfile.Currency
	Mapping  *paymentfile.Mapping
	// Outbox must deliver its whole queue and follow Members.
	Outbox  *outbox.Outbox
	Nodes   *sdk.Pool
	Members []uint64
	Peers   Peers
	Policy  *policy.File
	Logger  *slog.Logger
	// Timeout is at most MaxTimeout, which is the default.
	Timeout time.Duration
}

// Service is safe for concurrent use.
type Service struct {
	Options
	inbox *inbox
	clock clockCheck
	// refusals has why this gateway has voided a payment. The chain does not have that.
	refusals                     *lru.Cache[paymentKey, refusal]
	ownerRefresh, keyLogThrottle rate.Sometimes

	askMutex sync.Mutex
	asks     map[paymentKey]*ask
}

// paymentKey identifies what the ledger decides once: a UETR of the sending member.
type paymentKey struct {
	member uint64
	uetr   sdk.UETR
}

// New starts nothing.
func New(options Options) *Service {
	options.Timeout = cmp.Or(options.Timeout, MaxTimeout)
	refusals, _ := lru.New[paymentKey, refusal](maxRefusalCount) // It fails only for a size below 1.
	return &Service{
		Options: options, inbox: newInbox(), refusals: refusals, asks: map[paymentKey]*ask{}, clock: clockCheck{semaphore: make(chan struct{}, 1)},
		ownerRefresh: rate.Sometimes{Interval: time.Second}, keyLogThrottle: rate.Sometimes{Interval: time.Second},
	}
}

// findMember returns the proved owner of account. It refuses an unknown one only with a current proof, since another gateway may have used it.
func (s *Service) findMember(ctx context.Context, account uint64) (uint64, error) {
	verifier, requestTime := s.Nodes.GetVerifier(), time.Now()
	err := s.Nodes.RetryInconclusive(ctx, func() error {
		if s.isKnownAccount(account) {
			return nil
		}
		if err := s.refreshOwners(ctx); err != nil || s.isKnownAccount(account) {
			return err
		}
		return s.Nodes.CheckAbsence(ctx, sdk.Coverage{RequestTime: requestTime, FinalizedPosition: verifier.GetOwners().GetPosition()})
	})
	switch {
	case err != nil:
		return 0, fmt.Errorf("find the member of account=%d: %w", account, err)
	case !s.isKnownAccount(account):
		return 0, newInvalidError("account=%d, expected an index below %d; a new account can be used once its opening is finalized",
			account, verifier.GetOwners().GetAccountCount())
	}
	return verifier.GetOwners().GetMember(account), nil
}

func (s *Service) isKnownAccount(account uint64) bool {
	return account < s.Nodes.GetVerifier().GetOwners().GetAccountCount()
}

func (s *Service) refreshOwners(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	_, err := sdk.Call(ctx, s.Nodes, func(client *sdk.Client) (*sdk.Owners, error) { return s.Nodes.GetVerifier().RefreshOwners(ctx, client) })
	return err
}

// findOwnMember is findMember for an account that must be the bank's own.
func (s *Service) findOwnMember(ctx context.Context, role string, account uint64) (uint64, error) {
	member, err := s.findMember(ctx, account)
	if err == nil && !slices.Contains(s.Members, member) {
		return 0, newInvalidError("%s=%d belongs to member=%d, expected an account of member=%v", role, account, member, s.Members)
	}
	return member, err
}

// isAccountOf reports whether account is known to belong to one of members.
func (s *Service) isAccountOf(account uint64, members ...uint64) bool {
	return s.isKnownAccount(account) && slices.Contains(members, s.Nodes.GetVerifier().GetOwners().GetMember(account))
}

func newInvalidError(format string, values ...any) error {
	return gatewayapi.NewError(gatewayapi.ErrInvalidPayment, format, values...)
}
