package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func newTokenCall(server *Server, credential *wire.SignedCredential, target string) *call {
	request := httptest.NewRequest(http.MethodGet, target, nil)
	request.Header.Set("Authorization", fmt.Sprintf("Bearer %x%x", ssz.Encode(credential), make([]byte, secretBytes)))
	secured := &Server{node: server.node, hasTLS: true, eventStreams: server.eventStreams}
	return &call{Server: secured, writer: pacedWriter{httptest.NewRecorder()}, request: request,
		query: request.URL.Query(), snapshot: server.node.EvaluateSnapshot()}
}

func signToken(t *testing.T) *wire.SignedCredential {
	return testchain.New(t, 4, 1, 8).SignCredential(0, wire.RoleToken, sha256.Sum256(make([]byte, secretBytes)))
}

func TestSyncingNodeDoesNotJudgeTokens(t *testing.T) {
	server, valid, ofAnotherKey := startServer(t), signToken(t), signToken(t)
	ofAnotherKey.Signature[0] ^= 1
	for _, test := range []struct {
		credential *wire.SignedCredential
		path       string
		expected   types.Code
	}{{valid, "/eth/v1/node/syncing", ""}, {valid, "/puddlewick/v1/accounts/0", types.CodeSyncing}, {ofAnotherKey, "/eth/v1/node/syncing", types.CodeSyncing}} {
		err := newTokenCall(server, test.credential, test.path).authenticateCaller()
		if types.GetCode(err) != test.expected || (err == nil) != (test.expected == "") {
			t.Errorf("path=%s: error=%v, expected code=%q", test.path, err, test.expected)
		}
	}
}

func TestEventStreamEndsWithItsToken(t *testing.T) {
	expired := signToken(t)
	expired.Credential.ExpiryTime = 1
	stream := newTokenCall(startServer(t), expired, eventsPath+"?topics=head")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), stream.node.Network.GetDuration(2))
		defer cancel()
		stream.request = stream.request.WithContext(ctx)
		testchain.Check(t, stream.streamEvents())
		if ctx.Err() != nil {
			t.Error("the stream of an expired token lasted 2 slots, expected 1")
		}
	})
}

func TestUnauthorizedRequestIsAnsweredWithoutItsBody(t *testing.T) {
	const suffix = "\r\nContent-Length: 100\r\n\r\n"
	server := startServer(t)
	expectStatus(t, server, "POST /puddlewick/v1/transfers HTTP/1.1\r\nHost: other.invalid"+suffix, http.StatusUnauthorized)
	expectStatus(t, server, "GET "+healthPath+" HTTP/1.1\r\nHost: localhost"+suffix, http.StatusPartialContent)
}

func TestTokenPassesOnceAThirdOfTheStakeRefusesTheOwnMember(t *testing.T) {
	server := startServer(t)
	for _, peerMember := range []uint64{1, 1, 2} {
		server.node.HandleMemberRefused(peerMember)
		if err := newTokenCall(server, signToken(t), "/puddlewick/v1/accounts/0").authenticateCaller(); (err == nil) != (peerMember == 2) {
			t.Errorf("after a refusal by member=%d: error=%v, expected nil only after that of member 2", peerMember, err)
		}
	}
}
