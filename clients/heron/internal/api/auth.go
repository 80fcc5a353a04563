package api

import (
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/digest"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// authenticateCaller checks the caller's access, whose rules depend on whether the API has TLS (API-AUTH-1).
func (s *Server) authenticateCaller(r *request) error {
	if s.CertificatePath == "" {
		host, _, err := net.SplitHostPort(r.Host)
		if err != nil {
			host = strings.Trim(r.Host, "[]")
		}
		if !config.IsLoopback(host) {
			return newError(rule.CodeUnauthorized, "Host=%.100q, expected localhost or a loopback address", r.Host)
		}
		return nil
	}
	if r.URL.Path == healthPath {
		return nil
	}
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token, err := config.DecodeHex(text, wire.SignedCredentialBytes+32)
	if err != nil || !strings.EqualFold(scheme, "Bearer") {
		return newError(rule.CodeUnauthorized, "expected the header Authorization: Bearer and a token of 306 hex digits")
	}
	notReady := s.checkCanJudgeTokens()
	return ssz.DecodeThen(token[:wire.SignedCredentialBytes], func(signed *wire.SignedCredential) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		checker, isCached := s.tokens.Get(*signed)
		if !isCached {
			checker = &wire.CredentialChecker{Signed: *signed, Role: wire.RoleToken}
		}
		checker.Subject = digest.Sum(token[wire.SignedCredentialBytes:])
		// A removed member can still fetch its closing statement from its own node.
		member := signed.Credential.Member
		checker.MayBeInactive = member == s.Identity.Member
		// A node that receives a token could replay it elsewhere.
		if member != s.Identity.Member && !s.Core.Config.IsDevelopment && !slices.Contains(s.TokenMembers, uint(member)) {
			return newError(rule.CodeUnauthorized, "the token has member=%d, expected this node's %d or one of --http-members", member, s.Identity.Member)
		}
		err := s.Identity.CheckCredential(checker)
		isCertain := checker.IsDenied || rule.GetCode(err) == rule.CodeWrongSubject || rule.GetCode(err) == rule.CodeCredentialExpired
		if notReady != nil && !isCertain && (err != nil || !slices.Contains(diagnosticPaths, r.URL.Path)) {
			return notReady
		}
		if err != nil {
			return newError(rule.CodeUnauthorized, "the token fails with %s", rule.GetCode(err))
		}
		s.tokens.Put(*signed, checker)
		r.member = &signed.Credential.Member
		return nil
	})
}

// diagnosticPaths are served by a node that is not ready, to a token that passes on its head state (API-AUTH-2).
var diagnosticPaths = []string{
	"/metrics", "/eth/v1/node/syncing", "/eth/v1/node/version", "/eth/v1/node/identity", "/eth/v1/node/peer_count",
	"/eth/v1/beacon/genesis", "/puddlewick/v1/config", "/puddlewick/v1/protocol",
}

// checkCanJudgeTokens fails while the head state may lack a revocation, a key rotation or a member
// (API-AUTH-2). A removed member's node gets no later state, so it judges by the one that it has (API-AUTH-3).
func (s *Server) checkCanJudgeTokens() error {
	syncState, finalized := s.Core.Sync.RefreshState(), s.Core.Chain.GetView().FinalizedState
	isRemoved := s.Identity.Member < uint64(len(finalized.Core.Members)) &&
		(!finalized.IsActiveMember(s.Identity.Member) || syncState != syncer.Ready && s.Core.Sync.IsOwnMemberPresumedRemoved())
	if syncState == syncer.Ready || isRemoved {
		return nil
	}
	return newError(rule.Code(syncState.String()), "the node is %s, so it cannot tell whether the token is valid; retry when it is ready", syncState)
}

// limitRate applies --http-rate-limit to a token's member.
func (s *Server) limitRate(r *request, transferCount int) error {
	if r.member == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := s.TransfersPerSecond
	if s.limiters[*r.member] == nil {
		s.limiters[*r.member] = rate.NewLimiter(rate.Limit(limit), max(2*limit, maxBatchItems))
	}
	if !s.limiters[*r.member].AllowN(time.Now(), transferCount) {
		return newError(rule.CodeRateLimited, "member=%d exceeds %d transfers a second", *r.member, limit)
	}
	return nil
}
