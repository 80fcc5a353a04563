package sdk_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// submitTransfers sends each amount from account 0 to account 1.
func submitTransfers(t testing.TB, network *sdktest.Network, client *sdk.Client, amounts ...uint64) (ids []types.TransferID) {
	t.Helper()
	account, err := client.GetHeadAccount(t.Context(), 0)
	requireNoError(t, err)
	var signed []types.SignedTransfer
	for _, amount := range amounts {
		transfer := types.Transfer{Recipient: 1, Amount: amount, Nonce: account.Nonce, PreviousHash: account.PreviousHash, ExpirySlot: math.MaxUint64}
		signed, ids = append(signed, sdk.SignTransfer(network.GetAccountKey(0), transfer, network.GenesisRoot)), append(ids, transfer.ID())
		account.Nonce, account.PreviousHash = account.Nonce+1, transfer.ID().NextPreviousHash()
	}
	statuses, err := client.SubmitTransfers(t.Context(), signed)
	requireNoError(t, err)
	for index, status := range statuses {
		if status.ID != ids[index] || status.Status != sdk.StatusPending {
			t.Fatalf("answer=%+v, expected id=%s to be pending", status, ids[index])
		}
	}
	return ids
}

func advanceSlots(network *sdktest.Network, count int) {
	for range count {
		network.Advance()
	}
}

func newVerifier(t testing.TB, network *sdktest.Network) *sdk.Verifier {
	directory, err := network.WriteDirectory(t.TempDir())
	requireNoError(t, err)
	verifier, err := sdk.NewVerifier(directory)
	requireNoError(t, err)
	return verifier
}

func TestReceiptsVerifyAfterSetChangesAndAStall(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client, verifier := network.NewPool(0, newValidatingTransport(t, network)).GetCurrent(), newVerifier(t, network)
	advanceSlots(network, 2)
	for range 2 {
		network.ReplaceGroup()
		advanceSlots(network, 4)
	}
	ids := submitTransfers(t, network, client, 5, math.MaxUint64)
	for range 70 {
		network.AddBlock()
	}
	if _, _, err := verifier.GetReceipt(t.Context(), client, ids[0]); !errors.Is(err, sdk.ErrNoReceipt) {
		t.Fatalf("error=%v before finality, expected ErrNoReceipt", err)
	}
	network.Finalize()
	if number := network.GetFinalizedChain()[70].State.Core.Sets.SetNumber; number != 2 {
		t.Fatalf("set_number=%d, expected 2", number)
	}
	var receipt []byte
	for index, expected := range []sdk.Status{sdk.StatusSettled, sdk.StatusRejected} {
		var err error
		receipt, _, err = verifier.GetReceipt(t.Context(), client, ids[index])
		requireNoError(t, err)
		proven, err := newVerifier(t, network).VerifyReceipt(receipt)
		requireNoError(t, err)
		status, err := client.GetTransferStatus(t.Context(), ids[index])
		if err != nil || proven.Status != expected || !reflect.DeepEqual(proven.TransferStatus, status) {
			t.Errorf("receipt proves %+v, expected %s and the node's %+v (%v)", proven, expected, status, err)
		}
	}
	if _, err := newVerifier(t, sdktest.NewNetwork(2, 1)).VerifyReceipt(receipt); err == nil {
		t.Error("RECEIPT-1: another chain accepted the receipt")
	}
	for position := 0; position < len(receipt); position += 23 {
		altered := bytes.Clone(receipt)
		altered[position] ^= 1
		if _, err := verifier.VerifyReceipt(altered); err == nil {
			t.Errorf("the receipt verifies with byte %d altered", position)
		}
	}
}

func TestReceiptNeedsOnePartOfALargeBlock(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client := network.Nodes[0].NewClient()
	ids := submitTransfers(t, network, client, make([]uint64, types.TransfersPerPart+40)...)
	network.AddBlock()
	network.FinalizeHead()
	receivedBytes := 0
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
		receivedBytes += len(body)
		return body
	}})
	_, proven, err := newVerifier(t, network).GetReceipt(t.Context(), client, ids[len(ids)-1])
	if err != nil || proven.Status != sdk.StatusSettled || receivedBytes > 10_000 {
		t.Fatalf("result=%+v and error=%v after %d bytes, expected settled from the last part", proven, err, receivedBytes)
	}
}

func TestVerifierDoesNotTrustTheNode(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client, verifier := network.NewPool(0, newValidatingTransport(t, network)).GetCurrent(), newVerifier(t, network)
	if account, err := verifier.GetCheckpointAccount(t.Context(), client, 1); err != nil || account.Balance != sdktest.InitialBalance {
		t.Fatalf("genesis account=%+v, error=%v", account, err)
	}
	advanceSlots(network, 2)
	ids := submitTransfers(t, network, client, 7, math.MaxUint64)
	network.ReplaceGroup()
	advanceSlots(network, 10)
	if account, err := verifier.GetCheckpointAccount(t.Context(), client, 1); err != nil || account.Balance != sdktest.InitialBalance+7 || account.Slot != 7 {
		t.Fatalf("account=%+v, error=%v, expected 7 more at slot 7, the last before the epoch", account, err)
	}
	for _, altered := range []string{"/chunks/", "/anchor", "/handoffs"} {
		network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, altered) {
				body[96] ^= 1
			}
			return body
		}})
		// A verifier that has the handoffs does not request them again, and still checks the rest.
		account, err := verifier.GetCheckpointAccount(t.Context(), client, 1)
		if isAccepted := altered == "/handoffs"; (err == nil) != isAccepted || isAccepted && account.Balance != sdktest.InitialBalance+7 {
			t.Errorf("an altered %s gave account=%+v and error=%v with cached handoffs", altered, account, err)
		}
		if account, err := newVerifier(t, network).GetCheckpointAccount(t.Context(), client, 1); err == nil {
			t.Errorf("an altered %s gave account=%+v, expected an error", altered, account)
		}
	}
	// The node reports the rejected transfer at the position of the settled one.
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
		return bytes.ReplaceAll(body, []byte(`"index":"1"`), []byte(`"index":"0"`))
	}})
	if _, proven, err := verifier.GetReceipt(t.Context(), client, ids[1]); err == nil {
		t.Errorf("a wrong index gave %+v, expected an error", proven)
	}
}

func TestFeedResumesOnAnotherNodeWithoutGapOrRepeat(t *testing.T) {
	network := sdktest.NewNetwork(1, 2)
	pool := network.NewPool(0, newValidatingTransport(t, network))
	var expected, actual []types.TransferID
	for range 3 {
		expected = append(expected, submitTransfers(t, network, pool.GetCurrent(), make([]uint64, 40)...)...)
		network.Advance()
	}
	network.Advance()
	first, err := pool.GetFeedPage(t.Context(), 1, sdk.Cursor{}, 50)
	requireNoError(t, err)
	handlePage := func(page sdk.FeedPage) error {
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		for _, item := range page.Items {
			actual = append(actual, item.GetTransfer().ID())
		}
		return nil
	}
	requireNoError(t, handlePage(first))
	_, err = pool.ReadFeed(t.Context(), 1, first.NextCursor, handlePage)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("API-FEED-1: %d items and error=%v, expected the %d transfers in order", len(actual), err, len(expected))
	}
	network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
		return bytes.Replace(body, []byte(`"index":"1"`), []byte(`"index":"0"`), 1)
	}})
	if _, err := pool.GetCurrent().GetFeedPage(t.Context(), 1, sdk.Cursor{}, 10); err == nil {
		t.Error("a page that repeats a position was accepted")
	}
}

func TestWaitingRetriesAfterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 3)
		id := submitTransfers(t, network, network.Nodes[2].NewClient(), 1)[0]
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsPaused: true})
		network.Nodes[1].SetBehavior(sdktest.Behavior{IsSyncing: true})
		defer network.RunSlots(func(count int) {
			if count > 40 && count < 45 {
				network.Advance()
			}
		})()
		status, err := network.NewPool(0, network).WaitForTransfer(t.Context(), id, true)
		if err != nil || status.Status != sdk.StatusSettled {
			t.Fatalf("status=%+v, error=%v, expected settled", status, err)
		}
		errFound := errors.New("found")
		err = network.NewPool(0, network).FollowFeed(t.Context(), 1, sdk.Cursor{}, func(page sdk.FeedPage) error {
			if len(page.Items) == 1 && page.Items[0].ID == id {
				return errFound
			}
			return nil
		})
		if !errors.Is(err, errFound) {
			t.Fatalf("FollowFeed returned %v, expected the handler's error", err)
		}
	})
}

func TestPoolPrefersAReadyNode(t *testing.T) {
	network := sdktest.NewNetwork(1, 2)
	network.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
	getAccount := func(client *sdk.Client) (sdk.Account, error) { return client.GetAccount(t.Context(), 0) }
	for _, expected := range []*sdktest.Node{network.Nodes[1], network.Nodes[0]} {
		pool := network.NewPool(0, network)
		if _, err := sdk.Call(t.Context(), pool, getAccount); err != nil || pool.GetCurrent().URL() != expected.URL() {
			t.Errorf("node=%s and error=%v, expected an answer of %s", pool.GetCurrent().URL(), err, expected.URL())
		}
		network.Nodes[1].SetBehavior(sdktest.Behavior{IsDown: true})
	}
}

func TestPoolRefusesAnotherChain(t *testing.T) {
	_, err := sdktest.NewNetwork(1, 2).NewPool(0, sdktest.NewNetwork(2, 2)).GetAccount(t.Context(), 0)
	if !errors.Is(err, sdk.ErrWrongChain) || !sdk.IsPermanent(err) {
		t.Fatalf("error=%v, expected a permanent ErrWrongChain", err)
	}
}

func TestTokenAndTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			writer.WriteHeader(http.StatusUnauthorized)
			fmt.Fprint(writer, `{"code":401,"error":"unauthorized","message":"no token"}`)
			return
		}
		writer.Header().Set("Retry-After", "3")
		writer.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(writer, `{"code":429,"error":"rate_limited","message":"slow down"}`)
	}))
	defer server.Close()
	tokenPath, certificatePath := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "ca.pem")
	requireNoError(t, os.WriteFile(tokenPath, []byte("secret\r\n"), 0o600))
	requireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	getError := func(tokenPath, certificatePath string) error {
		options, err := sdk.ReadOptions(tokenPath, certificatePath)
		requireNoError(t, err)
		client, err := sdk.NewClient(server.URL, options)
		requireNoError(t, err)
		_, err = client.GetVersion(t.Context())
		return err
	}
	if err := getError(tokenPath, certificatePath); !errors.Is(err, sdk.ErrRateLimited) || sdk.GetRetryAfter(err) != 3*time.Second || sdk.IsPermanent(err) {
		t.Errorf("error=%v, expected a retryable rate limit of 3 s", err)
	}
	if err := getError("", certificatePath); !errors.Is(err, sdk.ErrUnauthorized) || !sdk.IsPermanent(err) {
		t.Errorf("API-AUTH-1: error=%v, expected a permanent unauthorized", err)
	}
	if err := getError(tokenPath, ""); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("error=%v, expected an untrusted certificate", err)
	}
	if _, err := sdk.NewClient("http://node.invalid:5052", sdk.Options{Token: "secret"}); err == nil {
		t.Error("a token was accepted for a URL without TLS")
	}
}

func TestSilentEventStreamFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		stream, err := network.Nodes[0].NewClient().SubscribeEvents(t.Context(), sdk.TopicHead)
		requireNoError(t, err)
		defer stream.Close()
		network.AddBlock()
		if event, err := stream.Next(); err != nil || event.Topic != sdk.TopicHead || event.Slot != 1 {
			t.Fatalf("event=%+v, error=%v, expected the head at slot 1", event, err)
		}
		if _, err := stream.Next(); err == nil || errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "no data") {
			t.Fatalf("error=%v, expected the idle timeout", err)
		}
	})
}

func TestKeyFilesFindAKeyAddedLater(t *testing.T) {
	network, directory := sdktest.NewNetwork(1, 1), t.TempDir()
	files, err := sdk.OpenKeyFiles(directory)
	requireNoError(t, err)
	publicKey := network.Genesis.Accounts[3].PublicKey
	if _, err := files.GetKey(3, publicKey); !errors.Is(err, sdk.ErrKeyNotFound) {
		t.Fatalf("error=%v, expected ErrKeyNotFound", err)
	}
	requireNoError(t, keys.WriteEd25519File(filepath.Join(directory, "any-name.key"), network.GetAccountKey(3), keys.Unsynced))
	if key, err := files.GetKey(3, publicKey); err != nil || !network.GetAccountKey(3).Equal(key) {
		t.Fatalf("error=%v, expected the key of account 3", err)
	}
}

func FuzzCursor(f *testing.F) {
	f.Add("12-7")
	f.Fuzz(func(t *testing.T, text string) {
		var cursor, again sdk.Cursor
		if cursor.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(cursor.String())) != nil || again != cursor) {
			t.Fatalf("cursor=%q does not survive a round trip", text)
		}
	})
}
