package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	healthPath = "/eth/v1/node/health"
	eventsPath = "/eth/v1/events"
)

// diagnosticPaths are served to a token that passes on the head state of a node that is not ready (API-AUTH-2).
var diagnosticPaths = []string{
	"/eth/v1/node/syncing", "/eth/v1/node/version", "/eth/v1/node/identity", "/eth/v1/node/peer_count", "/eth/v1/beacon/genesis",
	"/puddlewick/v1/config", "/puddlewick/v1/protocol", "/metrics",
}

// parseToken parses the value of an Authorization header.
func parseToken(authorization string) (holder *verify.CredentialHolder, isWellFormed bool) {
	scheme, text, _ := strings.Cut(authorization, " ")
	var token [config.SignedCredentialBytes + 32]byte
	holder = &verify.CredentialHolder{Role: types.RoleToken}
	if !strings.EqualFold(scheme, "Bearer") || types.ParseHex(token[:], []byte("0x"+strings.TrimPrefix(strings.TrimSpace(text), "0x"))) != nil {
		return nil, false
	}
	holder.Subject = sha256.Sum256(token[config.SignedCredentialBytes:])
	return holder, types.DecodeInto(&holder.Signed, token[:config.SignedCredentialBytes]) == nil
}

// checkAuthorization checks the token, or without tokens the Host header, which stops DNS rebinding (API-AUTH-1).
func (c *call) checkAuthorization() error {
	if !c.RequiresToken {
		host := (&url.URL{Host: c.Host}).Hostname()
		if !wire.IsLoopbackHost(host) {
			return newError(http.StatusUnauthorized, types.CodeUnauthorized, "Host=%q, expected localhost or a loopback address", host)
		}
		return nil
	}
	if c.URL.Path == healthPath {
		return nil
	}
	holder, isWellFormed := parseToken(c.Header.Get("Authorization"))
	if !isWellFormed {
		return c.refuseToken("expected Authorization: Bearer and 306 hex digits")
	}
	c.member = holder.Signed.Credential.Member
	holder.AllowsInactive = c.member == c.Identity.GetMember()
	// Readiness is read first, so that the token is not judged on a state from before the node became ready.
	notReadyCode := c.getNotReadyCode()
	code := types.GetCode(c.Identity.CheckCredential(holder))
	switch {
	case code == types.CodeWrongSubject || code == types.CodeCredentialExpired || c.Identity.IsDenied(c.member):
		return c.refuseToken(string(code))
	case !holder.AllowsInactive && !slices.Contains(c.TokenMembers, c.member) && !c.Chain.Network.IsDevelopment:
		// Any node that receives a token could replay it at another member's node.
		return c.refuseToken(fmt.Sprintf("member=%d is neither this node's nor in --http-members", c.member))
	case notReadyCode != "" && !c.isOwnMemberRemoved() && (code != "" || !slices.Contains(diagnosticPaths, c.URL.Path)):
		return newError(http.StatusServiceUnavailable, notReadyCode, "the node is %s, and cannot check a token until it is ready", notReadyCode)
	case code != "":
		return c.refuseToken(string(code))
	}
	return nil
}

func (c *call) refuseToken(cause string) error {
	c.writer.Header().Set("WWW-Authenticate", "Bearer")
	return newError(http.StatusUnauthorized, types.CodeUnauthorized, "the token is refused: %s", cause)
}

// isOwnMemberRemoved reports whether the node will get no later state.
func (c *call) isOwnMemberRemoved() bool {
	finalized, member := c.Chain.GetView().FinalizedState, c.Identity.GetMember()
	return member < uint64(len(finalized.Members)) && !finalized.IsActiveMember(member) || c.IsRefusedAsRemoved()
}

// checkRate applies --http-rate-limit to the token's member.
func (c *call) checkRate(transferCount int) error {
	if !c.RequiresToken {
		return nil
	}
	if !c.limits.rates[c.member].AllowN(time.Now(), transferCount) {
		return newRateLimitedError("member=%d is above %d transfers a second", c.member, c.TransfersPerSecond)
	}
	return nil
}
