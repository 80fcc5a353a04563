package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
)

const (
	slotDuration  = 6 * time.Second
	frameProtocol = "/broadcast/frames"
	queueLength   = 1024
)

// command is a line from the coordinator. The node answers each with a report.
type command struct {
	Action   string
	Peers    map[int]peer.AddrInfo // for dial and open
	Block    uint32                // for prepare and publish
	Children [][]int               // for prepare: the peers to which this node pushes each coded part
	Proposer int                   // for prepare
}

type report struct {
	Address       peer.AddrInfo
	ReceivedBytes int64
	CPUTime       time.Duration
	Deliveries    map[uint32]delivery
}

// delivery has the time at which a node had a whole verified block, and the hash that it verified it against.
type delivery struct {
	Time time.Time
	Hash []byte
}

const (
	kindOpen uint8 = iota
	kindHave
	kindRequest
	kindPart
)

type frameHeader struct {
	Kind                 uint8
	Block, Index, Length uint32
}

type frame struct {
	frameHeader
	payload []byte
}

// scheme is one broadcast protocol. Its methods are called with node.mutex held.
type scheme interface {
	publishBlock(block uint32, data []byte)
	handleGossip(data []byte)
	handleFrame(sender int, f frame)
}

// sendQueues are a peer's two streams, so that no control frame waits behind a part.
type sendQueues struct{ control, parts chan frame }

type node struct {
	options       options
	host          host.Host
	topic         *pubsub.Topic
	scheme        scheme
	receivedBytes atomic.Int64

	mutex         sync.Mutex // guards the scheme and the fields below
	peers         map[int]sendQueues
	children      map[uint32][][]int
	deliveries    map[uint32]delivery
	isWithholding bool
}

func runNode(o options) {
	n := &node{options: o, host: newHost(o), peers: map[int]sendQueues{}, children: map[uint32][][]int{}, deliveries: map[uint32]delivery{}}
	n.scheme = schemes[o.scheme](n)
	n.host.SetStreamHandler(frameProtocol, n.readFrames)
	n.joinTopic()
	var data []byte
	for input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		var c command
		if input.Decode(&c) != nil {
			return // The coordinator has exited.
		}
		var workers sync.WaitGroup
		for index, address := range c.Peers {
			workers.Go(func() { n.connectPeer(index, address, c.Action == "open") })
		}
		workers.Wait()
		n.mutex.Lock()
		switch c.Action {
		case "open":
			must(n.topic.Relay())
		case "withhold":
			n.isWithholding = true
		case "prepare":
			if n.children[c.Block] = c.Children; c.Proposer == o.nodeIndex {
				data = make([]byte, o.blockBytes)
				must(rand.Read(data))
			}
		case "publish":
			n.scheme.publishBlock(c.Block, data)
			data = nil
		}
		var usage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		check(output.Encode(report{*host.InfoFromHost(n.host), n.receivedBytes.Load(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), n.deliveries}))
		clear(n.deliveries)
		n.mutex.Unlock()
	}
}

func newHost(o options) host.Host {
	newSecurity := func(id protocol.ID, key crypto.PrivKey, muxers []upgrader.StreamMuxer) (*shapedTransport, error) {
		transport, err := libp2ptls.New(id, key, muxers)
		return &shapedTransport{SecureTransport: transport, site: o.nodeIndex % siteCount}, err
	}
	muxer := *yamux.DefaultTransport
	muxer.InitialStreamWindowSize = uint32(o.windowKiB) << 10
	return must(libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()),
		libp2p.Security(libp2ptls.ID, newSecurity), libp2p.Muxer(yamux.ID, &muxer), libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.Ping(false)))
}

// joinTopic starts gossipsub with the settings of GOSSIP-1 and GOSSIP-2.
func (n *node) joinTopic() {
	params := pubsub.DefaultGossipSubParams()
	params.D, params.Dlo, params.Dhi, params.Dout, params.Dlazy = 6, 4, 8, 2, 6
	params.HeartbeatInterval, params.PruneBackoff, params.UnsubscribeBackoff = 700*time.Millisecond, slotDuration, slotDuration
	router := must(pubsub.NewGossipSub(context.Background(), n.host, pubsub.WithGossipSubParams(params),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(), pubsub.WithFloodPublish(false),
		pubsub.WithSeenMessagesTTL(8*slotDuration), pubsub.WithMaxMessageSize(n.options.blockBytes+1<<20),
		pubsub.WithPeerOutboundQueueSize(queueLength), pubsub.WithValidateQueueSize(queueLength),
		pubsub.WithMessageIdFn(func(message *pb.Message) string { return string(computeHash(message.Data)[:20]) }),
		pubsub.WithAppSpecificRpcInspector(func(_ peer.ID, rpc *pubsub.RPC) error {
			for _, message := range rpc.Publish {
				n.receivedBytes.Add(int64(len(message.Data)))
			}
			return nil
		})))
	check(router.RegisterTopicValidator("block", func(_ context.Context, _ peer.ID, message *pubsub.Message) pubsub.ValidationResult {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.scheme.handleGossip(message.Data); n.isWithholding {
			return pubsub.ValidationIgnore
		}
		return pubsub.ValidationAccept
	}))
	n.topic = must(router.Join("block"))
}

// publishGossip does not wait, because the validator needs the mutex.
func (n *node) publishGossip(data []byte) {
	go func() { check(n.topic.Publish(context.Background(), data)) }()
}

func (n *node) connectPeer(index int, address peer.AddrInfo, opensStreams bool) {
	check(n.host.Connect(context.Background(), address))
	if !opensStreams {
		return
	}
	queues := sendQueues{make(chan frame, queueLength), make(chan frame, queueLength)}
	for _, queue := range []chan frame{queues.control, queues.parts} {
		queue <- frame{frameHeader: frameHeader{Kind: kindOpen, Index: uint32(n.options.nodeIndex)}}
		go writeFrames(must(n.host.NewStream(context.Background(), address.ID, frameProtocol)), queue)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.peers[index] = queues
}

func writeFrames(stream network.Stream, queue chan frame) {
	writer := bufio.NewWriterSize(stream, 16<<10)
	for f := range queue {
		// The writer keeps its first error for Flush.
		_ = binary.Write(writer, binary.LittleEndian, f.frameHeader)
		_, _ = writer.Write(f.payload)
		if len(queue) == 0 && writer.Flush() != nil {
			return
		}
	}
}

func (n *node) readFrames(stream network.Stream) {
	reader, sender := bufio.NewReader(stream), 0
	for {
		var f frame
		if binary.Read(reader, binary.LittleEndian, &f.frameHeader) != nil {
			return
		}
		f.payload = make([]byte, f.Length)
		if _, err := io.ReadFull(reader, f.payload); err != nil {
			return
		}
		if f.Kind == kindOpen {
			sender = int(f.Index)
			continue
		}
		n.receivedBytes.Add(int64(binary.Size(f.frameHeader) + len(f.payload)))
		n.mutex.Lock()
		if !n.isWithholding {
			n.scheme.handleFrame(sender, f)
		}
		n.mutex.Unlock()
	}
}

func (n *node) sendFrame(recipient int, kind uint8, block uint32, index int, payload []byte) {
	queue := n.peers[recipient].control
	if kind == kindPart {
		queue = n.peers[recipient].parts
	}
	select {
	case queue <- frame{frameHeader{kind, block, uint32(index), uint32(len(payload))}, payload}:
	default: // Only a stopped or killed peer's queue fills.
	}
}

func (n *node) startTimer(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		callback()
	})
}

func (n *node) recordDelivery(block uint32, hash []byte) {
	n.deliveries[block] = delivery{time.Now(), hash}
}

func computeHash(inputs ...[]byte) []byte {
	hasher := sha256.New()
	for _, input := range inputs {
		hasher.Write(input)
	}
	return hasher.Sum(nil)
}
