package scenario

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func TestRelayDelaysEachChunkWithoutSerializingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, source := net.Pipe()
		destination, receiver := net.Pipe()
		go copyDelayed(t.Context(), destination, source, func() time.Duration { return 7 * time.Second })
		start, received := time.Now(), make([]byte, 3)
		for _, chunk := range []string{"a", "b", "c"} {
			if _, err := io.WriteString(sender, chunk); err != nil {
				t.Fatal(err)
			}
		}
		sender.Close()
		_, readErr := io.ReadFull(receiver, received)
		if readErr != nil || string(received) != "abc" || time.Since(start) != 7*time.Second {
			t.Errorf("received %q after %s with err=%v, expected abc after 7s", received, time.Since(start), readErr)
		}
	})
}

func TestRelayClosesNewConnectionsOnlyWhileItRefuses(t *testing.T) {
	node := httptest.NewServer(http.NotFoundHandler())
	defer node.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, stop := context.WithCancelCause(t.Context())
	r := &relay{stop: stop}
	go r.acceptConnections(ctx, listener, node.Listener.Addr().String(), &r.peerDelayMs)
	for _, isRefused := range []bool{true, false} {
		r.isRefusing.Store(isRefused)
		response, err := node.Client().Get("http://" + listener.Addr().String())
		if err == nil {
			response.Body.Close()
		}
		if (err != nil) != isRefused {
			t.Errorf("err=%v, expected a refusal: %t", err, isRefused)
		}
	}
}

func TestProxyForgesOnlyWhileItLies(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := ssz.MarshalUnchecked(&types.BlockPart{Transfers: make([]types.SignedTransfer, 2)})
		if request.Method == http.MethodPost {
			body = []byte(`{"data":[{"status":"pending","finalized":false}]}`)
		}
		_, _ = writer.Write(body)
	}))
	defer node.Close()
	proxy, err := startLyingProxy(t.Context(), node.URL)
	if err != nil {
		t.Fatal(err)
	}
	readBody := func(response *http.Response, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return body
	}
	for _, isLying := range []bool{false, true} {
		proxy.isLying.Store(isLying)
		var part types.BlockPart
		err := ssz.Unmarshal(readBody(http.Get(proxy.url+"/puddlewick/v1/blocks/7/parts/0")), &part) //nolint:bodyclose // readBody closes it.
		statuses := readBody(http.Post(proxy.url+"/puddlewick/v1/transfers/status", "", nil))        //nolint:bodyclose // readBody closes it.
		if err != nil || (len(part.Transfers) == 1) != isLying || bytes.Contains(statuses, []byte(sdk.StatusRejected)) != isLying ||
			(proxy.forgedCount.Load() == 2) != isLying {
			t.Errorf("is_lying=%t: transfer count=%d statuses=%s err=%v", isLying, len(part.Transfers), statuses, err)
		}
	}
}

func TestCountersGiveIncreasesAndSurviveARestart(t *testing.T) {
	parseReading := func(startTime, count string) metricFamilies {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		replacer := strings.NewReplacer("START", startTime, "COUNT", count)
		families, err := parser.TextToMetricFamilies(strings.NewReader(replacer.Replace(`# TYPE process_start_time_seconds gauge
process_start_time_seconds START
# TYPE puddlewick_grid_frames_total counter
puddlewick_grid_frames_total{direction="sent"} COUNT
puddlewick_grid_frames_total{direction="received"} COUNT
# TYPE puddlewick_certificate_seconds histogram
puddlewick_certificate_seconds_bucket{round="block",le="0.35"} COUNT
puddlewick_certificate_seconds_bucket{round="block",le="0.5"} COUNT0
puddlewick_certificate_seconds_count{round="block"} COUNT0
puddlewick_certificate_seconds_count{round="finalize"} 1
`)))
		if err != nil {
			t.Fatal(err)
		}
		return families
	}
	for startTime, expected := range map[string]float64{"1": 3, "2": 5} {
		event := parseReading(startTime, "5").describeIncrease(parseReading("1", "2"))
		if event.GridFrameCount != 2*expected || event.FastCertificateCount != expected || event.CertificateCount != 10*expected {
			t.Errorf("start time=%s: event=%+v, expected an increase of %v", startTime, event, expected)
		}
	}
}

func TestSelectorNamesWholeMembers(t *testing.T) {
	const text = "network: {nodes: 120, members: 40}\nslots: 9\nfaults: [{slot: 1, action: lie_to_signers, nodes: 'members:33%', duration_slots: 1}]"
	if s, err := Parse([]byte(text), Overrides{}); err != nil || len(s.Faults[0].Nodes) != 39 {
		t.Errorf("scenario=%+v err=%v, expected the 39 nodes of 13 members", s, err)
	}
	if s, err := Parse([]byte(text), Overrides{NodeCount: 12, MemberCount: 4}); err != nil || !slices.Equal(s.Faults[0].Nodes, []int{0, 4, 8}) {
		t.Errorf("scenario=%+v err=%v, expected the nodes of member 0", s, err)
	}
}

func TestImpossibleFaultsAreRefused(t *testing.T) {
	for fault, expectedText := range map[string]string{
		"action: lie_to_signers, nodes: all, duration_slots: 1":       "every staked member to run every client",
		"action: kill, nodes: 'members:6', duration_slots: 1":         "range in 0-5",
		"action: kill, nodes: all, duration_slots: 1, after_ms: 6000": "after_ms=6000",
		"action: delay, delay_ms: 1, duration_slots: 1, port: api":    `port="api"`,
		"action: schedule_upgrade, epoch: 5":                          "protocol_version=3",
		"action: cpu_spike, count: 17, duration_slots: 1":             "count=17",
	} {
		if _, err := Parse([]byte("slots: 9\nfaults: [{slot: 1, "+fault+"}]"), Overrides{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("%s: err=%v, expected it to contain %q", fault, err, expectedText)
		}
	}
}

// exhaustedListener fails as in a process that has no descriptor left.
type exhaustedListener struct{ net.Listener }

func (exhaustedListener) Accept() (net.Conn, error) { return nil, syscall.EMFILE }

func TestRelayReportsAFailedAccept(t *testing.T) {
	ctx, stop := context.WithCancelCause(t.Context())
	r := &relay{stop: stop}
	r.acceptConnections(ctx, exhaustedListener{}, "", &r.peerDelayMs)
	if err := context.Cause(ctx); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("cause=%v, expected %v", err, syscall.EMFILE)
	}
}
